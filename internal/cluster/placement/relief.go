package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// rescue moves a replica of a range that refuses writes for want of room. It does so whatever the counts, which say nothing of bytes or of other files.
// One that is behind goes first, since no newcomer is given its vote at once beside such a voter.
func (p *planner) rescue(r Range) (Move, bool) {
	choked := func(node base.NodeID) bool { return p.nodes[node].Choked }
	if r.Descriptor.HasQuorum(func(node base.NodeID) bool { return !choked(node) }) {
		return Move{}, false
	}
	from := p.fullest(r, func(node base.NodeID) bool { return choked(node) && slices.Contains(r.Behind, node) })
	if from == 0 {
		from = p.fullest(r, choked)
	}
	to := p.targetFor(r, from)
	return Move{Add: to, Remove: from}, to != 0
}

// fullest returns the node that holds most among some of a range's nodes, or zero.
func (p *planner) fullest(r Range, among func(base.NodeID) bool) (fullest base.NodeID) {
	for _, member := range r.Descriptor.Replicas {
		if node := member.ID.Node(); among(node) && (fullest == 0 || p.byFullness(r)(node, fullest) > 0) {
			fullest = node
		}
	}
	return fullest
}
