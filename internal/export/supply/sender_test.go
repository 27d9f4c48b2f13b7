package supply

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestOnlyNodesFarBehindTheOthersAreSpared(t *testing.T) {
	for name, c := range map[string]struct {
		backlogs []float64
		senders  []base.NodeID
	}{
		"a lone node":      {[]float64{50}, []base.NodeID{0}},
		"all are busy":     {[]float64{9, 12, 7}, []base.NodeID{0, 1, 2}},
		"little to wait":   {[]float64{0, 1.5, 0}, []base.NodeID{0, 1, 2}},
		"one of two":       {[]float64{1, 8}, []base.NodeID{0}},
		"two of six":       {[]float64{1, 8, 0, 1, 7, 0}, []base.NodeID{0, 2, 3, 5}},
		"most are as slow": {[]float64{8, 8, 8, 8, 8, 0}, []base.NodeID{0, 1, 2, 3, 4, 5}},
	} {
		var nodes []meta.Node
		backlogs := map[base.NodeID]float64{}
		for i, mean := range c.backlogs {
			nodes, backlogs[base.NodeID(i)] = append(nodes, meta.Node{ID: base.NodeID(i)}), mean
		}
		var got []base.NodeID
		for _, n := range keepingUp(nodes, backlogs) {
			got = append(got, n.ID)
		}
		if !slices.Equal(got, c.senders) {
			t.Errorf("%s: the senders are %v, not %v", name, got, c.senders)
		}
	}
}
