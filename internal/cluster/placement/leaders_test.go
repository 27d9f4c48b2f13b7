package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const ringSize, rangesPerSet = 16, 39

// newRing returns a settled cluster like that of the nights on machines, with nodes in the order of their ids. Node 2 leads the meta group.
func newRing(t *testing.T) *cluster {
	t.Helper()
	c := newCluster(t, ringSize, ringSize*rangesPerSet)
	for i := range c.ranges {
		c.ranges[i].Load = 200
	}
	c.settle()
	group := Range{Descriptor: base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}, Leader: 2, Want: 3, Load: 2000}
	c.ranges = append(c.ranges, group)
	c.settle()
	must.Equal(t, "groups that the meta leader leads", c.ledBy(2), 1)
	return c
}

func (c *cluster) wantNoneToLeadOver(sets float64) {
	c.t.Helper()
	var led []int
	for _, n := range c.nodes {
		led = append(led, c.ledBy(n.ID))
	}
	c.t.Logf("ranges led: %v", led)
	for i, count := range led {
		if float64(count) > sets*rangesPerSet {
			c.t.Errorf("node %d leads %d ranges, which is over %.2f times its share", i+1, count, sets)
		}
	}
}

func TestTheMetaLeaderStandsInForANeighbourThatWouldLeadTwoShares(t *testing.T) {
	c := newRing(t)
	c.nodes[0].Yields, c.nodes[3].Yields = true, true
	c.settle()
	c.wantNoneToLeadOver(1.75)

	c.nodes[0].Yields, c.nodes[3].Yields = false, false
	c.settle()
	must.Equal(t, "groups that the meta leader leads afterwards", c.ledBy(2), 1)
}

func TestASlowNodesRangesSpreadAllRoundTheRing(t *testing.T) {
	c := newRing(t)
	c.nodes[4].Yields, c.nodes[7].Yields = true, true
	c.settle()
	c.wantNoneToLeadOver(1.42) // evenly, each has 1.23
}

func TestANodeLeadsLessWhileItsHostTakesItsTime(t *testing.T) {
	c := newRing(t)
	usual := c.ledBy(10)
	c.nodes[9].Stolen = 0.1
	must.Equal(t, "moves for a tenth", len(c.plan()), 0)

	c.nodes[9].Stolen = 0.35
	must.Equal(t, "copies", c.settle(), 0)
	if led := c.ledBy(10); led > usual*4/5 || led < usual/2 {
		t.Errorf("with a third of its time taken it leads %d ranges, against %d", led, usual)
	}
	c.nodes[9].Stolen = 0
	c.settle()
	if led := c.ledBy(10); led < usual*7/8 {
		t.Errorf("afterwards it leads %d ranges, against %d", led, usual)
	}

	for i := range c.nodes {
		c.nodes[i].Stolen = 0.35
	}
	must.Equal(t, "moves if all lose as much", len(c.plan()), 0)
}

func TestNoiseInLoadsAndTheftsKeepsNoLeadersMoving(t *testing.T) {
	c, random := newRing(t), rand.New(rand.NewPCG(1, 2))
	c.nodes[4].Yields, c.nodes[7].Yields = true, true
	moved := 0
	for round := range 300 {
		for i := range c.ranges {
			c.ranges[i].Load = 170 + random.Int64N(60)
		}
		c.nodes[12].Stolen = 0.23 + random.Float64()/25
		for _, m := range c.plan() {
			c.carryOut(m)
			moved += round / 150
		}
	}
	if moved > 3 {
		t.Errorf("%d leaders moved in the last 150 plans", moved)
	}
}
