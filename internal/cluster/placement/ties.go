package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// While a zone is lost, the meta group has two voters in each of the others. If one of those fails too, and the first returns, its voter
// must decide between them, and has restarted. So the zone that has only one voter keeps a spare learner. Once both are silent, the group
// stays in a joint change from one to the other, in which the two together count as one confirmed voter. See journal/tie-breakers.md.

// spareOf returns the voter that is alone in its zone beside two in each of two others, and the node that should be its spare. Either may be zero.
func (p *planner) spareOf(r Range, voters []base.NodeID) (lone, spare base.NodeID) {
	alone := slices.DeleteFunc(slices.Clone(voters), func(node base.NodeID) bool { return p.zones.beside(node, voters) > 0 })
	if !r.MayTie || len(voters) != wideMeta || len(alone) != 1 {
		return 0, 0
	}
	lone = alone[0]
	members, loneIsUp := r.nodes(), p.nodes[lone].Up
	for _, suits := range []func(Node) bool{
		func(n Node) bool { return slices.Contains(members, n.ID) && (!n.Silent || !loneIsUp) },
		func(n Node) bool { return n.takes() && loneIsUp },
		func(n Node) bool { return slices.Contains(members, n.ID) && !n.Leaving },
	} {
		for _, n := range p.order {
			if !n.Removed && p.zones.beside(n.ID, alone) > 0 && suits(n) {
				return lone, n.ID
			}
		}
	}
	return lone, 0
}

// tendSpare returns the next step for a meta group that has the voters that it should.
func (p *planner) tendSpare(r Range, lone, spare base.NodeID) (Move, bool) {
	switch member, present := r.Descriptor.On(spare); {
	case spare == 0 || r.Moving != nil:
	case !present || member.Demoted && slices.Contains(r.Ready, spare):
		return Move{Spare: spare}, true
	case p.nodes[lone].Silent && p.nodes[spare].Silent:
		return Move{Tie: [2]base.NodeID{lone, spare}}, true
	}
	return Move{}, false
}

// planTied ends a tie, unless the group would go straight into one again.
func (p *planner) planTied(r Range) (Move, bool) {
	after, joiner := r, base.NodeID(0)
	after.Descriptor.Replicas, after.Descriptor.Tied = nil, false
	for _, m := range r.Descriptor.Replicas {
		if m.Joining {
			joiner = m.ID.Node()
		}
		after.Descriptor.Replicas = append(after.Descriptor.Replicas, base.Replica{ID: m.ID, Learner: m.Learner || m.Leaving, Demoted: m.Demoted})
	}
	if r.Moving != nil || r.Demoting {
		return Move{}, false
	}
	if voters := p.metaVoters(after); voters != nil {
		if next, _ := p.moveTowards(after, voters); next.Tie[0] != 0 {
			return p.unseat(r)
		}
	}
	return Move{Add: joiner}, true
}
