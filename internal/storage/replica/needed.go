package replica

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Needed lists the nodes that vote beside this one in a group with an unconfirmed voter, where a majority may not be a quorum.
func (h *Host) Needed() []base.NodeID {
	nodes := map[base.NodeID]bool{}
	err := h.inRaft(func() {
		for _, g := range h.raft.groups {
			d := g.Descriptor()
			if own, member := d.On(h.Node); !member || own.Learner ||
				!slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return !m.Learner && g.saidUnconfirmed(m.ID) }) {
				continue
			}
			for _, m := range d.Replicas {
				if !m.Learner && m.ID != g.id {
					nodes[m.ID.Node()] = true
				}
			}
		}
	})
	if err != nil {
		return nil
	}
	return slices.Sorted(maps.Keys(nodes))
}
