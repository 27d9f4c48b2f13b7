package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// members sorts a range's replicas by what repair must do about them.
type members struct {
	sound    []base.NodeID // voters that stay
	leaving  base.NodeID   // the voter that should go first
	expelled bool          // that voter is
	newcomer base.NodeID   // a learner that has never voted

	// These are of the learners that were demoted.
	demoted   base.NodeID // any
	returning base.NodeID // one that is up, and if there is one, one that has caught up
	awaited   int         // how many keep their places
}

func (p *planner) membersOf(r Range) (m members) {
	for _, member := range r.Descriptor.Replicas {
		node := member.ID.Node()
		switch n := p.nodes[node]; {
		case member.Demoted:
			m.demoted = node
			if p.staying(node) && !p.isStuck(r, node) {
				m.awaited++
			}
			if n.Up && (m.returning == 0 || slices.Contains(r.Ready, node)) {
				m.returning = node
			}
		case member.Learner:
			m.newcomer = node
		case p.live.isExpelled(r.Descriptor, node):
			m.leaving, m.expelled = node, true
		case p.staying(node):
			m.sound = append(m.sound, node)
		case m.leaving == 0 || !n.Up && !m.expelled: // one that is up is still of use to the quorum
			m.leaving = node
		}
	}
	return m
}

// repair returns the step that brings a range nearer to its proper members.
func (p *planner) repair(r Range) (Move, bool) {
	for _, member := range r.Descriptor.Replicas {
		if node := member.ID.Node(); member.Learner && p.live.isExpelled(r.Descriptor, node) && !r.Descriptor.IsJoint() {
			return Move{Remove: node}, true // it can never vote again, and its node needs the place for a new replica
		}
	}
	if r.Descriptor.Voters() == 1 || r.Descriptor.IsJoint() {
		return p.grow(r)
	}
	m := p.membersOf(r)
	sound, short := m.sound, len(m.sound) < r.Want
	replaced := m.leaving
	if r.Descriptor.Voters() < r.Want && p.nodes[replaced].Up && !m.expelled {
		replaced = 0 // the range needs its vote beside the newcomer's
	}
	switch newcomer := p.nodes[m.newcomer]; {
	case short && m.returning != 0 && (m.expelled || slices.Contains(r.Ready, m.returning)):
		return Move{Add: m.returning, Remove: replaced}, m.expelled || p.voteChanges[r.Leader] < voteChanges
	case short && newcomer.Up && !newcomer.Leaving && (!newcomer.Full || p.targetFor(r, m.newcomer) == 0):
		return Move{Add: m.newcomer, Remove: replaced}, true
	case m.newcomer != 0:
		return Move{Remove: m.newcomer}, true
	case m.expelled && !p.canReplace(r, m.leaving):
		// The survivor then has the only disk. That is better than waiting only if the other's node is gone for good, or can take a new replica.
		return Move{Remove: m.leaving}, p.nodes[m.leaving].Lost || p.nodes[m.leaving].Up
	case m.expelled || len(sound)+m.awaited < r.Want:
		target := p.targetFor(r, m.leaving)
		return Move{Add: target, Remove: replaced}, target != 0
	case short:
	case m.demoted != 0:
		return Move{Remove: m.demoted}, true
	case m.leaving != 0:
		return Move{Remove: m.leaving}, true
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
			target := p.targetFor(r, from)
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
// One that is what is left of a larger group does not wait for a second, since until then its writes are on one disk.
// It also ends any joint change that was broken off.
func (p *planner) grow(r Range) (Move, bool) {
	var roomy []base.NodeID // learners that are up
	full, urgent := 0, slices.ContainsFunc(r.Descriptor.Replicas, func(m base.Replica) bool { return m.Demoted })
	for _, member := range r.Descriptor.Replicas {
		switch node := member.ID.Node(); {
		case member.Joining:
			return Move{Add: node}, true
		case r.Descriptor.IsJoint(): // which must end before any other change
		case !member.Learner:
		case !p.staying(node) && !member.Demoted:
			return Move{Remove: node}, true
		case p.nodes[node].takes():
			roomy = append(roomy, node)
		case p.nodes[node].Up:
			full++
		}
	}
	if r.Descriptor.IsJoint() {
		return Move{}, false // its leader ends it
	}
	if len(roomy) >= 2 || len(roomy) == 1 && urgent {
		return Move{Add: roomy[0]}, true
	}
	if target := p.targetFor(r, 0); target != 0 && 1+len(roomy) < r.Want {
		return Move{Add: target}, true
	}
	if len(roomy) == 1 && full > 0 { // a full one will do, if it keeps up
		return Move{Add: roomy[0]}, true
	}
	return Move{}, false
}

// isStuck reports whether a node's replica has been demoted, and cannot catch up for want of disk.
func (p *planner) isStuck(r Range, node base.NodeID) bool {
	member, _ := r.Descriptor.On(node)
	return member.Demoted && p.nodes[node].Choked
}
