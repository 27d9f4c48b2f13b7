package placement

import "github.com/quarrytide/tidemark/internal/base"

// ringSlack is how many more replicas than another a node may have on an even ring, since it is in three sets.
const ringSlack = 3

// relieve moves a replica from a full node to one that has room, and clearly less. The ring cannot do that:
// it sends a range only to a set in which no node is full, and a cluster that has filled up has none.
func (p *planner) relieve(r Range) (Move, bool) {
	var from base.NodeID
	for _, member := range r.Descriptor.Replicas {
		if node := member.ID.Node(); p.nodes[node].Full && (from == 0 || p.byFullness(r)(node, from) > 0) {
			from = node
		}
	}
	if from == 0 {
		return Move{}, false
	}
	to := p.emptiest(r)
	ofTable, ofAll := p.shares[r.on(from)]-p.shares[r.on(to)], p.replicas[from]-p.replicas[to]
	return Move{Add: to, Remove: from}, to != 0 && (ofTable > ringSlack || ofTable > 0 && ofAll > ringSlack)
}
