package meta

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// refusal returns what a node of format 3 would answer for an export, at the machine's time.
func (r *rig) refusal(id ExportID) base.Code {
	switch e, _ := r.Export(id); {
	case e.Ended != "":
		return base.SnapshotExpired
	case e.Deadline.Add(lapseSlack-e.Doubt) <= r.now:
		return base.Unavailable
	}
	return ""
}

func TestALeaseInDoubtIsNeitherServedNorEndedUntilAWitnessReturns(t *testing.T) {
	for ahead, want := range map[time.Duration]base.Code{0: "", -5 * time.Second: "", 2 * time.Hour: base.SnapshotExpired} {
		r := newRig(t)
		r.pin(export("e", ""))
		r.term++
		doubt := &ClockUncertainty{By: 2 * time.Hour, Absent: []base.NodeID{3}}
		r.expect("", Command{Doubt: doubt})
		r.pin(export("later", ""))
		r.restart()
		r.expect("", Command{Doubt: doubt, Witness: &Witness{Node: 2}})
		must.Equal(t, "in doubt", []base.Code{r.refusal("e"), r.refusal("later")}, []base.Code{base.Unavailable, ""})

		r.expect("", Command{Doubt: doubt, Witness: &Witness{Node: 3, Ahead: ahead}})
		must.Equal(t, "afterwards", []base.Code{r.refusal("e"), r.refusal("later")}, []base.Code{want, ""})
	}
}

func TestAWitnessWhoseClockIsBehindRevivesNoLease(t *testing.T) {
	const outage, back = 2 * time.Hour, -time.Hour
	type words = []time.Duration
	for name, c := range map[string]struct {
		doubt ClockUncertainty
		words words
		want  base.Code
	}{
		"every clock has gone back":          {ClockUncertainty{By: mostUncertainty}, words{back, back}, base.Unavailable},
		"all but the last have":              {ClockUncertainty{By: mostUncertainty}, words{back, outage}, base.SnapshotExpired},
		"one against one that has gone back": {ClockUncertainty{By: outage, Lone: true}, words{back}, base.Unavailable},
		"one against one that lost a part":   {ClockUncertainty{By: outage, Lone: true}, words{time.Minute}, base.Unavailable},
		"two against one that lost a part":   {ClockUncertainty{By: outage, Lone: true}, words{time.Minute, outage}, base.SnapshotExpired},
		"two against one that is ahead":      {ClockUncertainty{By: outage, Lone: true}, words{time.Minute, time.Minute}, ""},
		"the middle of three":                {ClockUncertainty{By: 2 * outage, Lone: true}, words{outage, 0}, base.SnapshotExpired},
		"one that is seconded":               {ClockUncertainty{By: outage, Lone: true}, words{outage - Agreement/2}, base.SnapshotExpired},
	} {
		r := newRig(t)
		r.pin(export("e", ""))
		r.term++
		c.doubt.Absent = []base.NodeID{2, 3}
		r.expect("", Command{Doubt: &c.doubt})
		for i, ahead := range c.words {
			r.restart()
			for range 2 { // a word that is logged twice counts once
				r.expect("", Command{Doubt: &c.doubt, Witness: &Witness{Node: base.NodeID(2 + i), Ahead: ahead}})
			}
		}
		must.Equal(t, name, r.refusal("e"), c.want)
	}
}

func TestOnlyANodeThatMissedEveryDoubtedOutageIsAWitness(t *testing.T) {
	r := newRig(t)
	r.pin(export("e", ""))
	for _, absent := range [][]base.NodeID{{3}, {2, 3}, {2, 3}} {
		r.term++
		r.expect("", Command{Doubt: &ClockUncertainty{By: mostUncertainty, Absent: absent}})
	}
	r.expect("", Command{Witness: &Witness{Node: 2}})
	must.Equal(t, "after a node that saw the first", r.refusal("e"), base.Unavailable)
	r.expect("", Command{Witness: &Witness{Node: 3}})
	must.Equal(t, "after one that did not", r.refusal("e"), "")
}

func TestAnExportInheritsTheDoubtOfItsSnapshot(t *testing.T) {
	r := newRig(t)
	r.pin(snapshot("s"))
	r.expect("", Command{Doubt: &ClockUncertainty{By: time.Hour, Absent: []base.NodeID{3}}})
	r.expect("", Command{Claim: new(export("e", "s"))})
	must.Equal(t, "the answer", r.refusal("e"), base.Unavailable)
}

func TestClocksThatAgreeAgainSettleADoubtThatHasNoWitness(t *testing.T) {
	epoch := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct {
		known bool
		lost  time.Duration
		want  base.Code
	}{
		"one clock was ahead":           {true, 0, ""},
		"a node had been frozen":        {true, 2 * time.Hour, base.SnapshotExpired},
		"they have both gone back":      {true, -5 * time.Second, base.Unavailable},
		"they had never agreed earlier": {false, 0, base.Unavailable},
	} {
		r := newRig(t)
		if c.known {
			r.expect("", Command{Epoch: epoch})
		}
		r.pin(export("e", ""))
		r.term++
		doubt := &ClockUncertainty{By: 2 * time.Hour}
		r.expect("", Command{Doubt: doubt})
		r.pin(export("later", ""))
		r.restart()
		must.Equal(t, name+", at first", r.refusal("e"), base.Unavailable)
		for range 2 {
			r.expect("", Command{Doubt: doubt, Epoch: epoch.Add(c.lost)})
			must.Equal(t, name, []base.Code{r.refusal("e"), r.refusal("later")}, []base.Code{c.want, ""})
		}
		r.expect("", end("e"))
		r.expect("", Command{Epoch: epoch.Add(c.lost)})
		must.Equal(t, name+", the epoch once no lease is in doubt", r.Epoch.Sub(epoch), c.lost)
	}
}

func TestALeaseLosesOnlyTheTimeThatWasLostSinceItBegan(t *testing.T) {
	const m, epoch = time.Minute, 1_800_000_000
	type times = []time.Duration
	outage, restart := func(by time.Duration) ClockUncertainty { return ClockUncertainty{By: by} }, func(by time.Duration) ClockUncertainty { return ClockUncertainty{By: by, Counted: true} }
	for name, c := range map[string]struct {
		doubts []ClockUncertainty
		lost   time.Duration
		want   times // is taken from a lease that began before each doubt
	}{
		"the wrong clock is set right":        {[]ClockUncertainty{outage(5 * m), restart(20 * m)}, 5 * m, times{5 * m, 0}},
		"it had gone back to 1970":            {[]ClockUncertainty{outage(5 * m), restart(57 * 365 * 24 * time.Hour)}, 5 * m, times{5 * m, 0}},
		"the doubts are too long to add up":   {[]ClockUncertainty{outage(5 * m), restart(mostUncertainty - m)}, 5 * m, times{5 * m, 5 * m}},
		"it had lost just the outage":         {[]ClockUncertainty{outage(5 * m), restart(5 * m)}, 5 * m, times{5 * m, 0}},
		"it is set right in another outage":   {[]ClockUncertainty{outage(5 * m), outage(20 * m)}, 5 * m, times{5 * m, 0}},
		"that outage may be the one that was": {[]ClockUncertainty{outage(5 * m), outage(5 * m)}, 5 * m, times{5 * m, 5 * m}},
		"two outages came before":             {[]ClockUncertainty{outage(5 * m), outage(5 * m), restart(10 * m)}, 10 * m, times{10 * m, 5 * m, 0}},
		"the first doubt was needless":        {[]ClockUncertainty{outage(5 * m), restart(20 * m)}, 20 * m, times{20 * m, 20 * m}},
		"neither was":                         {[]ClockUncertainty{outage(5 * m), restart(20 * m)}, 25 * m, times{25 * m, 20 * m}},
		"nothing accounts for the time":       {[]ClockUncertainty{outage(5 * m), restart(20 * m)}, 7 * m, times{7 * m, 7 * m}},
		"a second is left over":               {[]ClockUncertainty{outage(5 * m), restart(20 * m)}, 5*m + time.Second, times{5*m + time.Second, time.Second}},
		"every clock went back the next time": {[]ClockUncertainty{outage(5 * m), outage(mostUncertainty)}, 5 * m, times{5 * m, 5 * m}},
		"there are more doubts than are kept": {
			append(slices.Repeat([]ClockUncertainty{outage(m)}, 9), outage(20*m)), 9 * m, times{9 * m, 8 * m, 7 * m, 6 * m, 5 * m, 4 * m, 3 * m, 2 * m, m, 0},
		},
	} {
		for _, first := range []int{0, 1} { // the first doubt may find no lease
			for _, byWitness := range []bool{false, true} {
				r := newRig(t)
				r.expect("", Command{Epoch: time.Unix(epoch, 0)})
				for i, d := range c.doubts {
					if i >= first {
						claim := export(ExportID(fmt.Sprint("e", i)), "")
						claim.MaxExports = len(c.doubts)
						r.pin(claim)
					}
					r.term, d.Absent = r.term+1, []base.NodeID{3}
					r.expect("", Command{Doubt: &d})
					r.restart()
				}
				before := slices.Clone(r.Catalog.Exports)
				if byWitness {
					r.expect("", Command{Witness: &Witness{Node: 3, Ahead: c.lost}})
				} else {
					r.expect("", Command{Epoch: time.Unix(epoch, 0).Add(c.lost)})
				}
				var taken times
				for i, e := range r.Catalog.Exports {
					taken = append(taken, before[i].Deadline.Sub(e.Deadline))
				}
				must.Equal(t, name, taken, c.want[first:])
			}
		}
	}
}
