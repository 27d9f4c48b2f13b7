package placement

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestThePartsOfALoadNeedNoMove(t *testing.T) {
	for _, zones := range [][]int{{3}, {4}, {5}, {7}, {8}, {12}, {24}, {3, 3, 3}, {4, 4, 3}} {
		nodes := 0
		for _, size := range zones {
			nodes += size
		}
		c := newCluster(t, nodes)
		if len(zones) > 1 {
			c.giveZones(zones...)
		}
		const parts = 101
		sets := Sets{}.Arrange(c.nodes, nil)
		for i := range parts {
			d, holders := base.Descriptor{ID: base.RangeID(i + 2)}, Fresh(sets, c.nodes, c.ranges, 1, setSize)
			d.Span.Start = base.RowKey(1, []byte{byte(i)})
			for _, node := range holders {
				d.Replicas = append(d.Replicas, base.Replica{ID: base.ReplicaID(node)})
			}
			c.ranges = append(c.ranges, Range{Descriptor: d, Leader: holders[0], Want: setSize})
		}
		if copies := c.settle(); copies > 0 {
			t.Errorf("with zones of %v nodes, %d parts took %d more moves", zones, parts, copies)
		}
	}
}
