package placement

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestAddedNodesRelieveFullOnes(t *testing.T) {
	for _, tables := range [][]int{{24}, slices.Repeat([]int{1}, 24)} {
		for nodes := 4; nodes <= 5; nodes++ {
			c := newCluster(t, nodes, tables...)
			for i := range 3 {
				c.nodes[i].Full = true
			}
			c.settle()
			counts := replicasByNode(c.ranges)
			for _, n := range c.nodes[:3] {
				if counts[n.ID] > 24*3/nodes+2 {
					t.Errorf("of %d tables, the replicas by node are %v", len(tables), counts)
				}
			}
		}
	}
}

func TestAFullNodeWithItsUsualShareKeepsIt(t *testing.T) {
	c := newCluster(t, 7, 40, 5, 1)
	c.settle()
	for i := range c.nodes {
		c.nodes[i].Full = true
		if c.settle() > 0 {
			t.Fatalf("replicas moved once %d nodes were full", i+1)
		}
	}
}

func TestARangeThatRefusesWritesGetsAMajorityWithRoom(t *testing.T) {
	for _, tables := range [][]int{{4}, {24}, slices.Repeat([]int{1}, 24)} {
		for nodes := 5; nodes <= 7; nodes++ {
			c := newCluster(t, nodes, tables...)
			for i := range 3 {
				c.nodes[i].Full, c.nodes[i].Choked = true, true
			}
			c.settle()
			for _, r := range c.ranges {
				if !r.Descriptor.HasQuorum(func(node base.NodeID) bool { return node > c.nodes[2].ID }) {
					t.Fatalf("of %d nodes, a range is left on %v", nodes, r.Descriptor.Replicas)
				}
			}
		}
	}
}
