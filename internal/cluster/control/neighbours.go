package control

import (
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// sharedWith returns what a footprint has in common with the storage nodes that have live traffic. The caller holds l.mu.
func (l *Leader) sharedWith(footprint *Footprint, members []meta.Node) (shared governor.Sharing) {
	for _, n := range members {
		if r := l.nodes[n.ID]; footprint != nil && n.Role == meta.StorageNode && r != nil && r.footprint != nil && l.up(n) {
			shared |= governor.Footprint(*footprint).With(governor.Footprint(*r.footprint))
		}
	}
	return shared
}
