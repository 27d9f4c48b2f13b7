package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// newBusyCluster returns a settled cluster in which each node leads six ranges, with 6,000 requests a second in all. Node 1 also leads the meta group.
func newBusyCluster(t *testing.T, nodes int) *cluster {
	t.Helper()
	c := newCluster(t, nodes, 6*nodes)
	for i := range c.ranges {
		c.ranges[i].Load = 1000
	}
	c.settle()
	group := Range{Descriptor: base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}, Leader: 1, Want: 3, Load: 2000}
	c.ranges = append(c.ranges, group)
	return c
}

func TestTheMetaLeaderOfALargeClusterLeadsNothingElse(t *testing.T) {
	for _, nodes := range []int{largeCluster, 64} {
		c := newBusyCluster(t, nodes)
		must.Equal(t, "copies", c.settle(), 0)
		must.Equal(t, "groups that it leads", c.ledBy(1), 1)

		c.ranges[len(c.ranges)-1].Leader = 2
		c.settle()
		must.Equal(t, "groups that its successor leads", c.ledBy(2), 1)
		if led := c.ledBy(1); led < 4 {
			t.Errorf("of %d nodes, the old meta leader has got back %d ranges, where its share is 6", nodes, led)
		}
	}
}

func TestTheMetaLeaderOfASmallClusterKeepsItsShare(t *testing.T) {
	for _, nodes := range []int{3, 5, largeCluster - 1} {
		c := newBusyCluster(t, nodes)
		c.settle()
		if c.ledBy(1) < 5 {
			t.Errorf("of %d nodes, it leads %d groups, where 5 make its share", nodes, c.ledBy(1))
		}
	}
}

func TestTheMetaLeaderLeadsWhatNoOtherNodeShould(t *testing.T) {
	c := newBusyCluster(t, largeCluster)
	r := &c.ranges[slices.IndexFunc(c.ranges, func(r Range) bool { return r.Leader == 1 })]
	c.settle()
	for _, node := range without(r.nodes(), 1) {
		c.nodes[node-1].Yields = true
	}
	c.settle()
	must.Equal(t, "leader", r.Leader, 1)
}

func TestVeryHotRangesGetLeadersOfTheirOwnAndKeepThem(t *testing.T) {
	c := newBusyCluster(t, 64)
	c.settle()
	var hot []*Range
	for i := range c.ranges {
		if r := &c.ranges[i]; r.Leader == 10 && len(hot) < 2 {
			hot, r.Load = append(hot, r), 9000
		}
	}
	c.settle()
	for _, r := range hot {
		must.Equal(t, "ranges that its leader has", c.ledBy(r.Leader), 1)
	}

	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		for _, r := range hot {
			r.Load = 7000 + random.Int64N(3000) // now very hot, and now not
		}
		must.Equal(t, "moves", len(c.plan()), 0)
	}
}
