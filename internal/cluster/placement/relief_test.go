package placement

import (
	"slices"
	"testing"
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
				if counts[n.ID] > 24*3/nodes+ringSlack/2+1 {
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
		if c.nodes[i].Full = true; c.settle() > 0 {
			t.Fatalf("replicas moved once %d nodes were full", i+1)
		}
	}
}
