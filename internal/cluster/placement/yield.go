package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// unseat hands a range over if its leader should lead nothing. The range stays where it is unless another voter is fit to lead it.
func (p *planner) unseat(r Range) (Move, bool) {
	if !p.nodes[r.Leader].Yields {
		return Move{}, false
	}
	var to base.NodeID
	for _, member := range r.Descriptor.Replicas {
		node := p.nodes[member.ID.Node()]
		fit := !member.Learner && !node.Yields && !node.Choked && !slices.Contains(r.Behind, node.ID) && p.live.State(r.Descriptor, node.ID) == quorum.Confirmed
		if fit && (to == 0 || p.led[node.ID] < p.led[to]) {
			to = node.ID
		}
	}
	return Move{Lead: to}, to != 0
}
