package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// waitStep is the precision with which nodes' waits are compared, so that their noise decides nothing.
const waitStep = 2 * time.Millisecond

// unseat hands a range over if its leader should lead nothing. The range stays where it is unless another voter is fit to lead it.
func (p *planner) unseat(r Range) (Move, bool) {
	if !p.nodes[r.Leader].Yields {
		return Move{}, false
	}
	var to base.NodeID
	for _, member := range r.Descriptor.Replicas {
		node := p.nodes[member.ID.Node()]
		fit := !member.Learner && !node.Yields && !node.Choked && !slices.Contains(r.Behind, node.ID) && p.live.State(r.Descriptor, node.ID) == quorum.Confirmed
		if fit && (to == 0 || p.byFitnessToSucceed(r, node, p.nodes[to]) < 0) {
			to = node.ID
		}
	}
	return Move{Lead: to}, to != 0
}

// byFitnessToSucceed orders a range's successors by what they lead already. But a slow meta leader looks first at their waits:
// one may be as slow and not marked yet, and would have to take office and hear from all nodes before it could mark itself.
func (p *planner) byFitnessToSucceed(r Range, a, b Node) int {
	byLoad := p.byLevel(r, a.ID, b.ID)
	if r.isMeta() && p.nodes[r.Leader].Slow {
		return cmp.Or(cmp.Compare(a.Wait/waitStep, b.Wait/waitStep), byLoad)
	}
	return byLoad
}
