package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// changesOfSlowness plays ten minutes on five nodes, and returns the seconds at which a node became slow, or ceased to be.
func changesOfSlowness(stallMillis func(n meta.Node, second int) int) (changes []int) {
	p, members := probations{}, []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	for second := range 600 {
		loads := map[base.NodeID]meta.Load{}
		for _, n := range members {
			loads[n.ID] = meta.Load{Stall: time.Microsecond + time.Duration(stallMillis(n, second))*time.Millisecond}
		}
		if change := p.review(time.Unix(int64(second), 0), members, loads); change != nil {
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
	must.Equal(t, "one that is slow for a minute", when(func(n meta.Node, second int) bool { return n.ID == 2 && second < 60 }), []int{0, 80})
	must.Equal(t, "one that is slow whenever it leads", when(func(n meta.Node, _ int) bool { return n.ID == 2 && !n.Slow }), []int{0, 22, 23, 65, 66, 148, 149, 311, 312})
	must.Equal(t, "each in turn", when(func(n meta.Node, second int) bool { return int(n.ID) == 1+second%5 }), []int{0, 1})
	must.Equal(t, "all, with noise", len(changesOfSlowness(func(n meta.Node, second int) int { return 20 + (7*int(n.ID)+second)%40 })), 0)
}

func TestSlowSyncsMakeANodeSlow(t *testing.T) {
	review := func(first, second, third time.Duration) *meta.Slowness {
		loads := map[base.NodeID]meta.Load{1: {Sync: first}, 2: {Sync: second}, 3: {Sync: third}}
		return probations{}.review(time.Now(), []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}}, loads)
	}
	const quick, slow = time.Millisecond, 50 * time.Millisecond
	must.Equal(t, "one of three", review(quick, slow, quick), &meta.Slowness{Node: 2, Slow: true})
	must.Equal(t, "all three", review(slow, slow, slow) == nil, true)
	must.Equal(t, "the only one that syncs", review(0, slow, 0) == nil, true)
}

func TestABusyClusterDoesNotMarkOneNodeAfterAnother(t *testing.T) {
	p, members, loads := probations{}, make([]meta.Node, 64), map[base.NodeID]meta.Load{}
	for i := range members {
		members[i].ID = base.NodeID(i + 1)
		loads[members[i].ID] = meta.Load{Stall: 2 * time.Millisecond}
	}
	marks := func(n *meta.Node, stall time.Duration) bool {
		loads[n.ID] = meta.Load{Stall: stall}
		n.Slow, n.Slowdowns = p.review(time.Unix(1, 0), members, loads) != nil, 1
		return n.Slow
	}
	marked := 0
	for marks(&members[marked], 25*time.Millisecond) { // whoever leads the hottest range
		marked++
	}
	must.Equal(t, "the nodes that were marked", marked, 3)
	must.Equal(t, "one that is far slower still is marked", marks(&members[63], 40*time.Millisecond), true)
}
