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
	case learner != 0 && short && p.nodes[learner].Up && p.staying(learner) && (!p.nodes[learner].Full || p.emptiest(r) == 0):
		return Move{Add: learner, Remove: leaving}, true
	case learner != 0:
		return Move{Remove: learner}, true
	case short:
		target := p.emptiest(r)
		return Move{Add: target, Remove: leaving}, target != 0
	case leaving != 0:
		return Move{Remove: leaving}, true
	case len(sound) > r.Want:
		if i := slices.IndexFunc(sound, func(id base.NodeID) bool { return !p.nodes[id].Up }); i >= 0 {
			return Move{Remove: sound[i]}, true
		}
		if r.isMeta() { // a handover would pause the whole cluster, and break off the moves under way
			sound = slices.DeleteFunc(sound, func(id base.NodeID) bool { return id == r.Leader })
		}
		return Move{Remove: slices.MaxFunc(sound, p.byFullness(r))}, true
	}
	return Move{}, false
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
	if target := p.emptiest(r); target != 0 && 1+len(roomy) < r.Want {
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
func (p *planner) emptiest(r Range) base.NodeID {
	for _, id := range p.rank(r) {
		if _, present := r.Descriptor.On(id); present {
			continue
		}
		if p.arrivals[id] < arrivalsPerNode {
			return id
		}
		break
	}
	return 0
}

// rank returns the nodes that can take a replica of r's table, emptiest first.
// It returns more of them than r has replicas, if there are that many.
func (p *planner) rank(r Range) []base.NodeID {
	table, count := r.on(0).table, len(r.Descriptor.Replicas)+1
	if len(p.ranked[table]) >= min(count, len(p.takers)) {
		return p.ranked[table]
	}
	var few []base.NodeID
	compare := p.byFullness(r)
	for _, id := range p.takers {
		at := len(few)
		for at > 0 && compare(id, few[at-1]) < 0 {
			at--
		}
		few = slices.Insert(few, at, id)[:min(len(few)+1, count)]
	}
	p.ranked[table] = few
	return few
}
