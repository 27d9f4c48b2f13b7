package placement

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (c *cluster) ledBy(node base.NodeID) (ranges int) {
	for _, r := range c.ranges {
		if r.Leader == node {
			ranges++
		}
	}
	return ranges
}

func TestANodeThatYieldsLeadsNothingAndKeepsItsReplicas(t *testing.T) {
	c := newCluster(t, 5, 100)
	c.settle()
	c.nodes[1].Yields = true
	must.Equal(t, "copies", c.settle(), 0)
	must.Equal(t, "ranges that it leads", c.ledBy(2), 0)

	c.nodes[1].Yields = false
	must.Equal(t, "copies afterwards", c.settle(), 0)
	if led := c.ledBy(2); led < 15 {
		t.Errorf("it has got back %d ranges, where its share is 20", led)
	}
}

func TestARangeKeepsItsLeaderIfEveryVoterYields(t *testing.T) {
	c := newCluster(t, 3, 30)
	c.settle()
	for i := range c.nodes {
		c.nodes[i].Yields = true
	}
	must.Equal(t, "moves", len(c.plan()), 0)
}
