package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// changesOfSlowness plays ten minutes on five nodes, and returns the seconds at which a node became slow, or ceased to be.
func changesOfSlowness(stallMillis func(n meta.Node, second int) int) []int {
	return changesWithin(600, stallMillis)
}

func changesWithin(seconds int, stallMillis func(n meta.Node, second int) int) (changes []int) {
	s, members := newSlowness(meta.StorageNode), []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	for second := range seconds {
		loads := map[base.NodeID]meta.Load{}
		for _, n := range members {
			loads[n.ID] = meta.Load{Stall: time.Microsecond + time.Duration(stallMillis(n, second))*time.Millisecond}
		}
		if change := s.review(time.Unix(int64(second), 0), members, loads); change != nil {
			n := &members[change.Node-1]
			n.Slow, changes = change.Slow, append(changes, second)
			if n.Slow {
				n.Slowdowns++
			}
		}
	}
	return changes
}

func TestOnlyAFewNodesAreSlowAndTheyDoNotFlap(t *testing.T) {
	when := func(slow func(meta.Node, int) bool) []int {
		return changesOfSlowness(func(n meta.Node, second int) int { return map[bool]int{true: 32}[slow(n, second)] })
	}
	must.Equal(t, "one that is slow for a minute", when(func(n meta.Node, second int) bool { return n.ID == 2 && second < 60 }), []int{1, 80})
	must.Equal(t, "one that is slow whenever it leads", when(func(n meta.Node, _ int) bool { return n.ID == 2 && !n.Slow }), []int{1, 23, 25, 147, 149})
	must.Equal(t, "each in turn", when(func(n meta.Node, second int) bool { return int(n.ID) == 1+second/2%5 }), []int{1, 3})
	must.Equal(t, "each for one review", len(when(func(n meta.Node, second int) bool { return int(n.ID) == 1+second%5 })), 0)
	must.Equal(t, "all, with noise", len(changesOfSlowness(func(n meta.Node, second int) int { return 20 + (7*int(n.ID)+second)%40 })), 0)
}

func TestProbationsGrowToHalfAnHourAndNoFurther(t *testing.T) {
	changes := changesWithin(2*3600, func(n meta.Node, _ int) int { return map[bool]int{true: 32}[n.ID == 2 && !n.Slow] })
	var waits []int
	for i := 1; i < len(changes); i += 2 {
		waits = append(waits, changes[i]-changes[i-1]-2) // it begins at the next review, and ends at the first one past it
	}
	must.Equal(t, "the probations, in seconds", waits, []int{20, 120, 720, 1800, 1800, 1800})
}

func TestOnlyReviewsInARowMakeANodeSlow(t *testing.T) {
	changes := changesOfSlowness(func(n meta.Node, second int) int { return map[bool]int{true: 32}[n.ID == 2 && second%2 == 0] })
	must.Equal(t, "changes of a node that is over the limit at every other review", len(changes), 0)
}

func TestTwoNodesThatStarveTogetherAreMarkedOneReviewApart(t *testing.T) {
	changes := changesOfSlowness(func(n meta.Node, _ int) int { return map[bool]int{true: 32}[n.ID <= 2] })
	must.Equal(t, "the changes", changes, []int{1, 2})
}

func TestFewerThanHalfOfTheStorageNodesAreEverSlow(t *testing.T) {
	for size := 2; size <= 9; size++ {
		s, members, loads, marked := newSlowness(meta.StorageNode), make([]meta.Node, size), map[base.NodeID]meta.Load{}, 0
		for i := range members {
			members[i].ID = base.NodeID(i + 1)
		}
		for second := range 2 * size { // too short for a probation
			for i, n := range members {
				loads[n.ID] = meta.Load{Stall: map[bool]time.Duration{true: time.Second, false: 1}[i == second/2]}
			}
			if change := s.review(time.Unix(int64(second), 0), members, loads); change != nil {
				members[change.Node-1].Slow, marked = change.Slow, marked+1
			}
		}
		must.Equal(t, "the nodes that were marked", marked, (size-1)/2)
	}
}

func TestSlowSyncsMakeANodeSlow(t *testing.T) {
	review := func(first, second, third time.Duration) *meta.Slowness {
		return verdictOn(meta.StorageNode, meta.Load{Sync: first}, meta.Load{Sync: second}, meta.Load{Sync: third})
	}
	const quick, slow = time.Millisecond, 50 * time.Millisecond
	must.Equal(t, "one of three", review(quick, slow, quick), &meta.Slowness{Node: 2, Slow: true})
	must.Equal(t, "all three", review(slow, slow, slow) == nil, true)
	must.Equal(t, "the only one that syncs", review(0, slow, 0) == nil, true)
}

func TestABusyClusterDoesNotMarkOneNodeAfterAnother(t *testing.T) {
	s, members, loads := newSlowness(meta.StorageNode), make([]meta.Node, 64), map[base.NodeID]meta.Load{}
	for i := range members {
		members[i].ID = base.NodeID(i + 1)
		loads[members[i].ID] = meta.Load{Stall: 2 * time.Millisecond}
	}
	marks := func(n *meta.Node, stall time.Duration) bool {
		loads[n.ID] = meta.Load{Stall: stall}
		must.Equal(t, "no change at the first review", s.review(time.Unix(1, 0), members, loads) == nil, true)
		n.Slow, n.Slowdowns = s.review(time.Unix(1, 0), members, loads) != nil, 1
		return n.Slow
	}
	marked := 0
	for marks(&members[marked], 25*time.Millisecond) { // whoever leads the hottest range
		marked++
	}
	must.Equal(t, "the nodes that were marked", marked, 3)
	must.Equal(t, "one that is far slower still is marked", marks(&members[63], 40*time.Millisecond), true)
}

// verdictOn returns the change that follows from some nodes' lasting loads.
func verdictOn(role meta.NodeRole, each ...meta.Load) *meta.Slowness {
	s, members, loads := newSlowness(role), []meta.Node{}, map[base.NodeID]meta.Load{}
	for i, load := range each {
		members, loads[base.NodeID(i+1)] = append(members, meta.Node{ID: base.NodeID(i + 1)}), load
	}
	s.review(time.Unix(1, 0), members, loads)
	return s.review(time.Unix(2, 0), members, loads)
}

func TestStolenTimeMakesANodeSlow(t *testing.T) {
	review := func(own, others float64) bool {
		return verdictOn(meta.StorageNode, meta.Load{Stolen: own}, meta.Load{Stolen: others}, meta.Load{Stolen: others}) != nil
	}
	must.Equal(t, "half, beside a twentieth", review(0.5, 0.05), true)
	must.Equal(t, "a tenth, beside none", review(0.1, 0), false)
	must.Equal(t, "half, beside a third", review(0.5, 0.33), false)
}

func TestANodeWhoseHostStillTakesItsTimeStaysSlowAndAils(t *testing.T) {
	s, members := newSlowness(meta.StorageNode), []meta.Node{{ID: 1, Slow: true, Slowdowns: 1}, {ID: 2}, {ID: 3}}
	quiet := meta.Load{Stall: time.Millisecond, Stolen: 0.05}
	loads := map[base.NodeID]meta.Load{1: {Stall: time.Millisecond, Stolen: 0.3}, 2: quiet, 3: quiet}
	for second := range int64(600) {
		now := time.Unix(second, 0)
		must.Equal(t, "no change", s.review(now, members, loads) == nil, true)
		must.Equal(t, "it ails", len(s.ailing(now)) == 1, second >= 20)
	}
}

func TestANodeThatRecoversWithoutItsLeadershipsDoesNotAil(t *testing.T) {
	s, members := newSlowness(meta.StorageNode), []meta.Node{{ID: 1, Slow: true, Slowdowns: 3}, {ID: 2}, {ID: 3}}
	for second := range int64(600) {
		loads := map[base.NodeID]meta.Load{2: {Stall: 1}, 3: {Stall: 1}}
		if second < 17 { // its figures remember the cause
			loads[1] = meta.Load{Stall: time.Second}
		}
		s.review(time.Unix(second, 0), members, loads)
		must.Equal(t, "ailing nodes", len(s.ailing(time.Unix(second, 0))), 0)
	}
}

func TestABulkLoadMakesNoNodeSlowThatHasNoLiveTraffic(t *testing.T) {
	review := func(stall time.Duration, loading bool) bool {
		usual := feltOf(meta.Load{Stall: stall, Link: time.Millisecond}, loading)
		return verdictOn(meta.StorageNode, feltOf(meta.Load{Stall: stall, Link: 50 * time.Millisecond}, loading), usual, usual) != nil
	}
	must.Equal(t, "in a load", review(0, true), false)
	must.Equal(t, "in a load with live traffic", review(time.Millisecond, true), true)
	must.Equal(t, "with no load", review(0, false), true)
}

func TestAnExportNodeIsSlowOnlyIfItStandsStill(t *testing.T) {
	review := func(first, second time.Duration) bool {
		return verdictOn(meta.ExportNode, meta.Load{Stall: first * time.Millisecond, Stolen: 0.5}, meta.Load{Stall: second * time.Millisecond}) != nil
	}
	must.Equal(t, "beside one whose work fills its cores", review(320, 0), true)
	must.Equal(t, "both", review(320, 320), false)
	must.Equal(t, "with short stalls", review(40, 1), false)
	must.Equal(t, "alone", verdictOn(meta.ExportNode, meta.Load{Stall: time.Second}) == nil, true)
}

// A slow node is the last that a new meta leader hears from.
func TestASlowNodeWhoseHeartbeatsAreLateDoesNotDelayTheNextMark(t *testing.T) {
	review := func(size int, up ...base.NodeID) *meta.Slowness {
		s, members, loads := newSlowness(meta.StorageNode), []meta.Node{{ID: 1, Slow: true, Slowdowns: 1}}, map[base.NodeID]meta.Load{2: {Stall: time.Second}}
		for len(members) < size {
			members = append(members, meta.Node{ID: base.NodeID(len(members) + 1)})
		}
		for _, node := range up {
			loads[node] = meta.Load{Stall: time.Millisecond}
		}
		s.review(time.Unix(1, 0), members, loads)
		return s.review(time.Unix(2, 0), members, loads)
	}
	must.Equal(t, "beside three sound nodes", review(5, 3, 4, 5), &meta.Slowness{Node: 2, Slow: true})
	must.Equal(t, "if one of those is down too", review(5, 3, 4) == nil, true)
	must.Equal(t, "if there are only two", review(4, 3, 4) == nil, true)
}

func TestBesideAnotherSlowNodeAProbationIsOneStepShorterAndStillGrows(t *testing.T) {
	changes := changesWithin(600, func(n meta.Node, _ int) int { return map[bool]int{true: 32}[n.ID == 1 || n.ID == 2 && !n.Slow] })
	must.Equal(t, "the changes", changes, []int{1, 2, 24, 26, 48, 50, 172, 174})
}
