package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func exportNodes(count int) (nodes []Node) {
	for id := range base.NodeID(count) {
		nodes = append(nodes, Node{ID: 101 + id, Up: true})
	}
	return nodes
}

// observe carries out plans for one observer of each range until a plan is empty, and returns how many moves they had.
func (c *cluster) observe(export []Node) (moved int) {
	c.t.Helper()
	moved, _ = c.settleObservers(Exporters{Nodes: export})
	return moved
}

func observersByNode(ranges []Range) map[base.NodeID]int {
	counts := map[base.NodeID]int{}
	for _, r := range ranges {
		counts[r.Descriptor.Observer]++
	}
	return counts
}

func (c *cluster) wantShared(ranges []Range, nodes int) {
	c.t.Helper()
	byNode := observersByNode(ranges)
	counts := slices.Sorted(maps.Values(byNode))
	if len(counts) != nodes || byNode[0] > 0 || counts[nodes-1]-counts[0] > 1+len(ranges)/nodes/observerSlack {
		c.t.Errorf("observers by node: %v", byNode)
	}
}

func TestNeighbouringRangesGoToExportNodesInTurn(t *testing.T) {
	for _, first := range []base.NodeID{0, 101} { // with no observers, and as splits leave them
		c := newCluster(t, 3, 200)
		for i := range c.ranges {
			c.ranges[i].Descriptor.Observer = first
		}
		if moved := c.observe(exportNodes(4)); moved > 200 {
			t.Errorf("%d moves for 200 ranges", moved)
		}
		c.wantShared(c.ranges, 4)
		for some := range slices.Chunk(c.ranges, 20) {
			if counts := observersByNode(some); len(counts) != 4 {
				t.Errorf("twenty neighbours are on %v", counts)
			}
		}
	}
}

func TestEachTableAndManySmallOnesAreSharedOut(t *testing.T) {
	c := newCluster(t, 3, append([]int{64, 7}, slices.Repeat([]int{1}, 40)...)...)
	for _, nodes := range []int{1, 2, 4} {
		c.observe(exportNodes(nodes))
		c.wantShared(c.ranges[:64], nodes)
		c.wantShared(c.ranges[64:71], nodes)
		c.wantShared(c.ranges, nodes)
	}
}

func TestObserversMoveOnlyWhenTheyMust(t *testing.T) {
	c, export := newCluster(t, 3, 200), exportNodes(5)
	c.observe(export[:4])

	for range 5 { // one range splits again and again
		child := c.ranges[199]
		child.Descriptor.ID = base.RangeID(len(c.ranges) + 2)
		c.ranges = append(c.ranges, child)
	}
	must.Equal(t, "moves after splits", c.observe(export[:4]), 0)

	moved := c.observe(export)
	c.wantShared(c.ranges, 5)
	must.Equal(t, "moves for a new node", moved, observersByNode(c.ranges)[105])

	export[0].Up, export[1].Full = false, true
	held := observersByNode(c.ranges)
	must.Equal(t, "moves for a node that is down, and one that is full", c.observe(export), 0)

	export[0].Leaving = true
	must.Equal(t, "moves for a node that is leaving", c.observe(export), held[101])
	must.Equal(t, "observers on the full node", observersByNode(c.ranges)[102], held[102])

	c.observe(nil)
	must.Equal(t, "observers with no export nodes", observersByNode(c.ranges), map[base.NodeID]int{0: 205})
}

func TestObserversWaitForOtherMovesAndSkipTheMetaGroup(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.ranges[0].Moving = &Move{Add: 2}
	c.ranges[1].Leader = 0
	c.ranges = append(c.ranges, Range{Descriptor: base.Descriptor{ID: base.MetaRange}, Leader: 1})
	moves := PlanObservers(c.nodes, Exporters{Nodes: exportNodes(1)}, c.ranges, []Move{{Range: c.ranges[2].Descriptor}})
	must.Equal(t, "moves", moves, []Move{{Range: c.ranges[3].Descriptor, Observers: &base.Observers{First: 101}}})
}

func TestALostZoneTakesNoLongRunOfNeighbouringObservers(t *testing.T) {
	c, export, zones := newCluster(t, 3, 480), exportNodes(24), map[base.NodeID]string{}
	for i := range export { // which were started one zone after another
		export[i].Zone = "abc"[i/8 : i/8+1]
		zones[export[i].ID] = export[i].Zone
	}
	c.observe(export)
	c.wantShared(c.ranges, len(export))
	for some := range slices.Chunk(c.ranges, 3) {
		in := map[string]int{}
		for _, r := range some {
			in[zones[r.Descriptor.Observer]]++
		}
		must.Equal(t, "the zones of three neighbours", in, map[string]int{"a": 1, "b": 1, "c": 1})
	}
}
