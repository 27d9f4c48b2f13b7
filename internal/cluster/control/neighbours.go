package control

import (
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// sharedWith returns what a seat has in common with the storage nodes that have live traffic. The caller holds l.mu.
func (l *Leader) sharedWith(seat *Seat, members []meta.Node) (shared governor.Sharing) {
	for _, n := range members {
		if r := l.nodes[n.ID]; seat != nil && n.Role == meta.StorageNode && r != nil && r.seat != nil && l.up(n) {
			shared |= governor.Seat(*seat).With(governor.Seat(*r.seat))
		}
	}
	return shared
}
