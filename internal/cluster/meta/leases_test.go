package meta

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var noon = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

// at returns a claim that is made some time after noon.
func at(after time.Duration, c Claim) Claim {
	c.WallTime = noon.Add(after)
	return c
}

func (r *rig) outage() {
	r.term++
	r.expect("", Command{Format: CurrentFormat, Gap: Uncounted})
}

// answer returns what a node would say of export "e", when some of three voters' wall clocks are so long after noon.
func (r *rig) answer(clocks ...time.Duration) base.Code {
	walls := WallClocks{Voters: 3}
	for _, after := range slices.Sorted(slices.Values(clocks)) {
		walls.Readings = append(walls.Readings, noon.Add(after))
	}
	r.expect("", Command{Passed: walls.Passed()})
	if err := NewView(r.Catalog).At(r.now, walls).Export("e").Refusal(); err != nil {
		return base.CodeOf(err)
	}
	return ""
}

func TestALeaseThatHasCrossedAGapGoesByMostWallClocks(t *testing.T) {
	const before, past, goneBack = 30 * time.Minute, time.Hour, -time.Hour
	type clocks = []time.Duration
	for name, c := range map[string]struct {
		clocks clocks
		want   base.Code
	}{
		"two before, one ahead":     {clocks{before, before, past}, ""},
		"two before, one gone back": {clocks{before, before, goneBack}, ""},
		"two past, one behind":      {clocks{before, past, past}, base.SnapshotExpired},
		"one against one":           {clocks{before, past}, base.Unavailable},
		"one alone, before":         {clocks{before}, base.Unavailable},
		"one alone, past":           {clocks{past}, base.Unavailable},
		"two gone back":             {clocks{goneBack, goneBack, before}, base.Unavailable},
	} {
		r := newRig(t)
		r.pin(at(0, export("e", "")))
		must.Equal(t, name+", without a gap", r.answer(c.clocks...), "")
		r.outage()
		r.restart()
		must.Equal(t, name, r.answer(c.clocks...), c.want)
	}
}

func TestALeaseLosesNoTimeToAnOutageBeforeIt(t *testing.T) {
	const outage = 2 * time.Hour
	r := newRig(t)
	r.outage()
	r.pin(at(outage, export("e", "")))
	r.expect("", Command{Gap: Uncounted}) // each command of the term has it
	must.Equal(t, "in the same term, whatever the clocks say", r.answer(9*outage, 9*outage), "")
	r.outage()
	must.Equal(t, "the era", r.Catalog.Era.Number, 2)
	must.Equal(t, "in its last second", r.answer(outage+time.Hour-time.Second, outage+time.Hour-time.Second), "")
}

func TestALeaseEndsByTheCountedTimeWhateverTheClocksSay(t *testing.T) {
	r := newRig(t)
	r.pin(at(0, export("e", "")))
	r.outage()
	r.now = base.Time(time.Hour)
	must.Equal(t, "the answer", r.answer(0, 0, 0), base.SnapshotExpired)
}

func TestAnExportEndsNoLaterThanASnapshotThatHasCrossedAGap(t *testing.T) {
	r := newRig(t)
	r.pin(at(0, snapshot("s")))
	r.outage()
	late := at(50*time.Second, export("e", "s"))
	late.Export.Lease = 30 * time.Second
	r.expect("", Command{Claim: &late})
	must.Equal(t, "while the clocks disagree", r.answer(0, time.Minute), base.Unavailable)
	must.Equal(t, "once they are past the snapshot's expiry", r.answer(time.Minute, time.Minute), base.SnapshotExpired)
	r.expect(base.SnapshotExpired, Command{Claim: new(export("another", "s"))})
}

func TestANodeServesNoExportLongPastALeaseWhoseEndIsNotLogged(t *testing.T) {
	r := newRig(t)
	r.pin(export("e", ""))
	lapsed := func(now time.Duration) bool {
		return NewView(r.Catalog).At(base.Time(now), WallClocks{}).Export("e").Lapsed
	}
	must.Equal(t, "within the lease", lapsed(time.Hour-time.Second), false)
	must.Equal(t, "after it", lapsed(time.Hour+lapseSlack), true)
}

func TestTheUpgradeLeavesALeaseInDoubtToTheWallClocks(t *testing.T) {
	r := newRig(t)
	r.pin(at(0, export("e", "")))
	r.term++
	r.expect("", Command{Doubt: &ClockUncertainty{By: 2 * time.Hour}})
	r.outage()
	must.Equal(t, "the doubts", []any{r.Catalog.Doubt == nil, r.Catalog.Exports[0].Doubt}, []any{true, time.Duration(0)})
	must.Equal(t, "before its expiry", r.answer(0, 0), "")
	must.Equal(t, "after it", r.answer(time.Hour, time.Hour), base.SnapshotExpired)
}
