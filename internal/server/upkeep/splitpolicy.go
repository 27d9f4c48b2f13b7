package upkeep

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// splitPolicy says when a range of some table splits by itself.
type splitPolicy struct {
	ranges, nodes int   // of the table, and of the cluster
	mostBytes     int64 // however many ranges there are
}

const (
	// A small table splits early, at splitStep for each range that it has. That spreads it over
	// the nodes, and lets an export's progress release it in small steps.
	splitStep     = 1 << 20
	minSplitBytes = 4 << 20
	// A range with more requests a second than hotLoad splits, while its table has few ranges.
	hotLoad          = 4000
	hotRangesPerNode = 8
)

func (k *Keeper) splitPolicy(view *meta.View, d base.Descriptor) splitPolicy {
	return splitPolicy{k.Ranges.Count(d.Span.Start.Table()), view.StorageNodes(), k.SplitBytes}
}

// splits reports whether a range with so many bytes, and requests a second, should split.
func (p splitPolicy) splits(bytes, load int64) bool {
	limit := int64(minSplitBytes)
	if p.ranges >= 2*p.nodes {
		limit = max(limit, int64(p.ranges)*splitStep)
	}
	hot := load > hotLoad && p.ranges < hotRangesPerNode*p.nodes
	return hot || bytes > min(limit, p.mostBytes)
}
