package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func (c *cluster) setAiling(ailing bool, nodes ...base.NodeID) {
	for _, node := range nodes {
		c.nodes[node-1].Yields, c.nodes[node-1].Slow, c.nodes[node-1].Ailing = true, true, ailing
	}
}

func (c *cluster) lackingMajority() (ranges int) {
	for _, r := range c.ranges {
		if !r.Descriptor.HasQuorum(func(node base.NodeID) bool { return !c.nodes[node-1].Ailing }) {
			ranges++
		}
	}
	return ranges
}

func TestNoRangeKeepsAMajorityOnAilingNodes(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, nodes := range []int{5, 7, 16, 24} {
		for _, zones := range []int{0, 3} {
			if zones > 0 && nodes < 7 {
				continue
			}
			c := newCluster(t, nodes, 40*nodes, 3)
			for i := 0; zones > 0 && i < nodes; i++ {
				c.nodes[i].Zone = string(rune('a' + i%zones))
			}
			c.settle()
			c.setAiling(true, c.ranges[0].nodes()[0])
			must.Equal(t, "copies for one ailing node", c.settle(), 0)
			c.setAiling(true, c.ranges[0].nodes()[1])
			needed, copying := c.lackingMajority(), 0
			for _, m := range c.plan() {
				copying += min(int(m.Add), 1)
			}
			must.Equal(t, "the first plan makes a few copies", copying > 0 && copying <= (nodes-2)*arrivalsPerNode, true)
			if copies := c.settle(); copies > 2*needed {
				t.Errorf("%d nodes made %d copies for %d ranges", nodes, copies, needed)
			}
			must.Equal(t, "ranges that need an ailing node", c.lackingMajority(), 0)
			for _, r := range c.ranges {
				must.Equal(t, "replicas that crowd a zone", len(newZones(c.nodes).crowded(r.nodes(), 3)), 0)
			}
			for i := range c.nodes {
				c.nodes[i].Ailing = false
			}
			must.Equal(t, "copies while the nodes are on probation", c.settle(), 0)
		}
	}
}

func TestSlowNodesLoseAMajorityAtOnceOnlyIfOneIsBehind(t *testing.T) {
	c := newCluster(t, 6, 60)
	c.settle()
	on := c.ranges[0].nodes()
	c.setAiling(false, on[0], on[1])
	must.Equal(t, "copies while they keep up", c.settle(), 0)
	c.ranges[0].Behind = on[1:2]
	c.settle()
	must.Equal(t, "those of its nodes that the range has left", without(on, c.ranges[0].nodes()...), on[1:2])
}

func TestAMoveForBalanceHandsNothingToASlowNode(t *testing.T) {
	c := newCluster(t, 7, 70)
	c.setAiling(false, 1, 3)
	for moves := c.plan(); len(moves) > 0; moves = c.plan() {
		for _, m := range moves {
			if slices.ContainsFunc(m.Steps(), func(s Step) bool { return s.Lead == 1 || s.Lead == 3 }) {
				t.Fatalf("a move has the steps %v", m.Steps())
			}
			c.carryOut(m)
		}
	}
}

func TestReplicasStayOnAilingNodesIfNoSoundOneCanTakeThem(t *testing.T) {
	c := newCluster(t, 4, 40)
	c.settle()
	c.setAiling(true, 1, 2)
	c.nodes[2].Yields, c.nodes[3].Full = true, true
	must.Equal(t, "copies", c.settle(), 0)
}

func TestAnAilingNodeShedsRangesThatItIsBehindOnDownToHalf(t *testing.T) {
	c := newCluster(t, 8, 160)
	c.settle()
	c.setAiling(true, 1)
	for i := range c.ranges {
		c.ranges[i].Behind = []base.NodeID{1}
	}
	copying := slices.DeleteFunc(c.plan(), func(m Move) bool { return m.Add == 0 })
	must.Equal(t, "copies at once", len(copying), 8/nodesPerRelief)
	c.settle()
	must.Equal(t, "what it keeps of its 60", replicasByNode(c.ranges)[1], 30)
}

func TestTheMetaGroupGetsAMajorityThatIsNotAiling(t *testing.T) {
	c := newCluster(t, 9)
	for i := range c.nodes {
		c.nodes[i].Zone = string(rune('a' + i%3))
	}
	d := c.settleMeta(base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}})
	voters := Range{Descriptor: d}.voters()
	c.setAiling(true, voters[3:]...)
	must.Equal(t, "its members beside two that are ailing", c.settleMeta(d).Replicas, d.Replicas)
	c.setAiling(true, voters[2])
	must.Equal(t, "it has a majority beside three", c.settleMeta(d).HasQuorum(func(node base.NodeID) bool { return !c.nodes[node-1].Ailing }), true)
}

func TestASlowMetaLeaderPassesOverANodeThatIsAboutToBeMarked(t *testing.T) {
	successor := func(zoned bool, second, third time.Duration) base.NodeID {
		c := newCluster(t, 3)
		if zoned {
			c = newCluster(t, 4)
			c.nodes[0].Zone, c.nodes[3].Zone = "a", "a"
		}
		c.setAiling(false, 1)
		c.nodes[1].Wait, c.nodes[2].Wait = second, third
		c.ranges = []Range{{Descriptor: base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}, Leader: 1, Want: 3}}
		return Plan(Sets{}, c.liveness(), c.nodes, c.ranges)[0].Lead
	}
	for _, zoned := range []bool{false, true} {
		must.Equal(t, "with noise alone", successor(zoned, time.Millisecond, 0), 2)
		must.Equal(t, "with the second starving", successor(zoned, 3*time.Millisecond, time.Millisecond), 3)
		must.Equal(t, "with the third starving", successor(zoned, time.Millisecond, 28*time.Millisecond), 2)
		must.Equal(t, "with both starving", successor(zoned, 80*time.Millisecond, 28*time.Millisecond), 3)
	}
}
