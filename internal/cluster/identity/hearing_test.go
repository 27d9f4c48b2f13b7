package identity

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// hearingCase is an export node's store, and a cluster that has restarted since that last ran, perhaps from old disks.
type hearingCase struct {
	alone, vouched, awaited, foreign bool
	wentBack                         [2]bool
	lostIdentity, lostMarks          bool
}

func (c hearingCase) lostWrites() bool {
	return !c.foreign && c.wentBack[0] && (c.alone || c.wentBack[1])
}

func (c hearingCase) hear() Hearing {
	roster, w := rosterOf(1, 2, 3, exporter), Waiver{Node: 1, Number: 21, Gaps: waivedGaps, With: []Fellow{{2, waivedGaps}}, Standing: Presumed}
	if c.alone {
		roster, w.With, w.Token = rosterOf(1, exporter), nil, memberOf(1).Token
	} else if c.awaited {
		w.Unheard = []base.NodeID{exporter}
	}
	if c.vouched {
		w.Standing = Vouched
	}
	store := Remains{Self: selfOf(starting(exporter, roster)), Names: map[base.NodeID]uint64{}, Whole: !c.lostMarks}
	if c.lostIdentity {
		store.Report = Report{Role: store.Role}
	}
	store.MarksByRun = map[base.NodeID][]uint64{}
	answers := Answers{}
	for i, m := range roster.storage() {
		p := serving(m.ID, roster)
		p.Skipped.InQuorum, p.Waivers = waivedGaps, Waivers{w}
		if c.foreign { // a clone, which has the same tokens
			p.Lineage.Name = 7
		}
		answers[m.Addr] = p
		if c.lostMarks {
			continue
		}
		store.Names[m.ID], store.MarksByRun[m.ID] = Name(0, m.Token), []uint64{waivedGaps[0][0]}
		if i < len(c.wentBack) && c.wentBack[i] {
			store.MarksByRun[m.ID] = []uint64{forgotten}
		}
	}
	return Hear(store, answers)
}

func TestAStoreIsSparedOnlyIfNothingWasLostAndStopsOnlyAClusterThatLostSomething(t *testing.T) {
	for bits := range 1 << 8 {
		has := func(bit int) bool { return bits>>bit&1 == 1 }
		c := hearingCase{has(0), has(1), has(2), has(3), [2]bool{has(4), has(5)}, has(6), has(7)}
		switch h := c.hear(); {
		case h.Over && len(h.Refuted) > 0, !h.Over && len(h.Refuted) == 0 && !c.foreign && (!c.lostIdentity || !c.lostMarks):
			t.Errorf("%+v: the hearing comes to %+v", c, h)
		case c.lostWrites() && h.Fate != Keep:
			t.Errorf("%+v: the only copy is not kept", c)
		case len(h.Refuted) > 0 != (c.lostWrites() && !c.vouched && !c.lostMarks):
			t.Errorf("%+v: it refutes %v", c, h.Refuted)
		case !c.lostWrites() && !c.foreign && !c.lostMarks && !c.vouched && h.Fate != Spare:
			t.Errorf("%+v: a store that shows nothing to be lost is not spared", c)
		}
	}
}

func TestAnExportNodesStoreWaitsForTheDisksThatMayHaveGoneBack(t *testing.T) {
	all := rosterOf(1, 2, 3, 4, 5, exporter)
	store := Remains{Self: selfOf(starting(exporter, all)), Whole: true}
	store.MarksByRun = map[base.NodeID][]uint64{4: {500}}
	sound := []Report{serving(1, all), serving(2, all), serving(3, all)}
	for name, c := range map[string]struct {
		more []Report
		want Fate
	}{
		"two are silent":               {nil, Undecided},
		"one is, and one went back":    {[]Report{wentBack(serving(4, all))}, Undecided},
		"one is, and the others whole": {[]Report{with(serving(4, all), func(r *Report) { r.Seq = 500 })}, Spare},
	} {
		must.Equal(t, name, Hear(store, answersOf(append(c.more, sound...)...)), Hearing{Fate: c.want, Over: c.want == Spare})
	}
}

func TestAStoreIsKeptIfAWaiverThatItMissedMayHaveBeenDropped(t *testing.T) {
	peer, store := serving(1, three), Remains{Self: selfOf(starting(3, three)), Whole: true}
	for n := uint64(keptWaivers); n > 0; n-- {
		peer.Waivers = append(peer.Waivers, Waiver{Node: 2, Number: 10 * n, Gaps: base.Gaps{{10*n - 2, 10 * n}}, Standing: Presumed})
	}
	for seen, want := range map[uint64]Fate{5: Keep, 15: Spare} {
		store.MarksByRun = map[base.NodeID][]uint64{2: {seen}}
		must.Equal(t, "its fate", Hear(store, answersOf(peer)).Fate, want)
	}
}

func TestAStoreThatNoWaiverAwaitsIsHeardAfterAnyNumberOfRestarts(t *testing.T) {
	roster := rosterOf(1, exporter)
	voter, store := selfOf(serving(1, roster)), Remains{Self: selfOf(starting(exporter, roster)), Whole: true}
	refutes := func(seen uint64) bool {
		store.MarksByRun = map[base.NodeID][]uint64{1: {seen}}
		return len(Hear(store, answersOf(voter.Report)).Refuted) > 0
	}
	for n := range uint64(keptWaivers + mostFoldedGaps + 10) {
		voter.Waivers = voter.WithWaivers(Waivers{WaiveAlone(voter, [2]uint64{10*n + 1, 10*n + 9})})
		must.Equal(t, "whether a store that saw the first gap refutes a waiver", refutes(5), true)
		must.Equal(t, "whether one that saw only what the voter has does", refutes(10), n >= keptWaivers+mostFoldedGaps-1)
	}
	must.Equal(t, "the waivers, and the gaps of the earliest", []int{len(voter.Waivers), len(voter.Waivers[keptWaivers-1].Gaps)}, []int{keptWaivers, mostFoldedGaps})
}

func TestAStoreThatJoinedAfterTwoImagesIsHeardAfterAnyNumberOfRestarts(t *testing.T) {
	roster := rosterOf(1, 2, 3)
	voter, store := selfOf(serving(1, roster)), Remains{Self: selfOf(starting(exporter, rosterOf(1, 2, 3, exporter))), Whole: true}
	for n := range uint64(3 * keptWaivers) {
		gaps, partner := base.Gaps{{10*n + 1, 10*n + 9}}, base.NodeID(2+min(n, 1))
		voter.Waivers = voter.WithWaivers(Waivers{{Node: 1, Number: 10*n + 9, Gaps: gaps, With: []Fellow{{partner, gaps}}, Standing: Presumed}})
	}
	for seen, refuted := range map[[2]uint64]int{{5, 5}: 1, {5, 10}: 0, {10, 5}: 0} {
		store.MarksByRun = map[base.NodeID][]uint64{1: {seen[0]}, 2: {seen[1]}}
		must.Equal(t, fmt.Sprint("the waivers that a store refutes which saw ", seen), len(Hear(store, answersOf(voter.Report)).Refuted), refuted)
	}
}

func TestOnlyTheMembersOfAnotherHistoryAreStrangers(t *testing.T) {
	fork := rosterOf(1, 2, 3)
	fork.Members[2].Token, fork.Members[2].Addr = "stray", "stray3"
	self := selfOf(serving(2, three))
	must.Equal(t, "in a fork", Strangers(self, answersOf(serving(1, fork))), []string{"stray3"})
	must.Equal(t, "in a later roster", len(Strangers(self, answersOf(serving(1, rosterOf(1, 2, 3, 4))))), 0)
}
