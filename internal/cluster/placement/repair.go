package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// repair returns the step that brings a range nearer to its proper members.
func (p *planner) repair(r Range) (Move, bool) {
	if r.Descriptor.Voters() == 1 || r.Descriptor.IsJoint() {
		return p.grow(r)
	}
	var sound []base.NodeID
	var leaving, learner base.NodeID
	for _, member := range r.Descriptor.Replicas {
		switch node := member.ID.Node(); {
		case member.Learner:
			learner = node
		case p.staying(node):
			sound = append(sound, node)
		case leaving == 0 || !p.nodes[node].Up: // one that is up is still of use to the quorum
			leaving = node
		}
	}
	short := len(sound) < r.Want
	switch {
	case learner != 0 && short && p.nodes[learner].Up && p.staying(learner) && (!p.nodes[learner].Full || p.emptiest(r, learner) == 0):
		return Move{Add: learner, Remove: leaving}, true
	case learner != 0:
		return Move{Remove: learner}, true
	case short:
		target := p.emptiest(r, 0)
		return Move{Add: target, Remove: leaving}, target != 0
	case leaving != 0:
		return Move{Remove: leaving}, true
	case len(sound) > r.Want:
		if i := slices.IndexFunc(sound, func(id base.NodeID) bool { return !p.nodes[id].Up }); i >= 0 {
			return Move{Remove: sound[i]}, true
		}
		if crowded := p.zones.crowded(sound, r.Want); len(crowded) > 0 {
			sound = crowded
		}
		return Move{Remove: p.leastNeeded(r, sound)}, true
	case r.isMeta(): // any other range goes to a set
		if crowded := p.zones.crowded(sound, r.Want); len(crowded) > 0 {
			from := p.leastNeeded(r, crowded)
			target := p.emptiest(r, from)
			return Move{Add: target, Remove: from}, target != 0
		}
	}
	return Move{}, false
}

// leastNeeded returns the best replica to remove, among those on two or more nodes.
func (p *planner) leastNeeded(r Range, among []base.NodeID) base.NodeID {
	if r.isMeta() { // a handover would pause the whole cluster, and break off the moves under way
		among = without(among, r.Leader)
	}
	return slices.MaxFunc(among, p.byFullness(r))
}

// grow is [planner.repair] for a lone voter. That keeps its learners until two of them can be given their votes together.
// It also ends any joint change that was broken off.
func (p *planner) grow(r Range) (Move, bool) {
	var roomy []base.NodeID // learners that are up
	full, damaged := 0, false
	for _, member := range r.Descriptor.Replicas {
		switch node := member.ID.Node(); {
		case member.Joining:
			return Move{Add: node}, true
		case r.Descriptor.IsJoint(): // which must end before any other change
		case !member.Learner:
			damaged = p.nodes[node].Damaged
		case !p.staying(node):
			return Move{Remove: node}, true
		case p.nodes[node].takes():
			roomy = append(roomy, node)
		case p.nodes[node].Up:
			full++
		}
	}
	if len(roomy) >= 2 || len(roomy) == 1 && damaged {
		return Move{Add: roomy[0]}, true
	}
	if target := p.emptiest(r, 0); target != 0 && 1+len(roomy) < r.Want {
		return Move{Add: target}, true
	}
	if len(roomy) == 1 && full > 0 { // a full one will do, if it keeps up
		return Move{Add: roomy[0]}, true
	}
	return Move{}, false
}

// byFullness orders nodes by how much they hold of r's table, and then of everything.
func (p *planner) byFullness(r Range) func(a, b base.NodeID) int {
	return func(a, b base.NodeID) int {
		return cmp.Or(cmp.Compare(p.shares[r.on(a)], p.shares[r.on(b)]), cmp.Compare(p.replicas[a], p.replicas[b]))
	}
}

// emptiest returns the best node for another replica of r, or zero if there is none for now.
// The replicas on nodes that are leaving do not count against their zones, and nor does one that the newcomer replaces.
func (p *planner) emptiest(r Range, replaced base.NodeID) base.NodeID {
	others := slices.DeleteFunc(r.nodes(), func(node base.NodeID) bool { return node == replaced || !p.staying(node) })
	if !p.someZoneAdmits(others, r.Want) {
		return 0
	}
	for _, id := range p.rank(r) {
		if _, present := r.Descriptor.On(id); present || !p.zones.admit(id, others, r.Want) {
			continue
		}
		if p.arrivals[id] < arrivalsPerNode {
			return id
		}
		break
	}
	return 0
}

// someZoneAdmits spares a look at every node for every range while a zone is lost.
func (p *planner) someZoneAdmits(others []base.NodeID, replicas int) bool {
	for _, node := range p.takerByZone {
		if p.zones.admit(node, others, replicas) {
			return true
		}
	}
	return false
}

// rank returns the nodes that can take a replica of r's table, emptiest first.
func (p *planner) rank(r Range) []base.NodeID {
	table := r.on(0).table
	if p.ranked[table] == nil {
		p.ranked[table] = slices.SortedStableFunc(slices.Values(p.takers), p.byFullness(r))
	}
	return p.ranked[table]
}
