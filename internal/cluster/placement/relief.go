package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// ringSlack is how many more replicas than another a node may have on an even ring, since it is in three sets.
const ringSlack = 3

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
	to := p.emptiest(r, from)
	return Move{Add: to, Remove: from}, to != 0
}

// relieve moves a replica from a full node to one that has room, and clearly less. [planner.spread] cannot do that:
// it sends a range only to a set in which no node is full, and a cluster that has filled up has none.
func (p *planner) relieve(r Range) (Move, bool) {
	from := p.fullest(r, func(node base.NodeID) bool { return p.nodes[node].Full })
	if from == 0 {
		return Move{}, false
	}
	to := p.emptiest(r, from)
	ofTable, ofAll := p.shares[r.on(from)]-p.shares[r.on(to)], p.replicas[from]-p.replicas[to]
	return Move{Add: to, Remove: from}, to != 0 && (ofTable > ringSlack || ofTable > 0 && ofAll > ringSlack)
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
