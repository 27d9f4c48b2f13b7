package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// No recovery brings the meta group back. So where there are three zones, none may hold half of its voters, unless those are a pair,
// either of which has every entry. Demoting whoever is silent would not keep to that, so its voters are chosen as a whole.

// metaVoters returns the voters that the meta group should have for now, or nil if it is planned like any range.
func (p *planner) metaVoters(r Range) []base.NodeID {
	if d := r.Descriptor; !r.isMeta() || !p.zones.protect() || d.Voters() == 1 || d.IsJoint() {
		return nil
	}
	able := p.ableToVote(r)
	wide, narrow := p.zones.pick(able, wideMeta/2), p.zones.pick(able, 1)
	switch {
	case len(wide) >= wideMeta:
		return wide[:wideMeta]
	case len(narrow) > 2:
		return narrow
	case len(narrow) < 2:
		return nil
	}
	for _, node := range append(r.voters(), r.demoted()...) { // four can confirm each other without a fifth, which then decides between their zones if it returns
		if len(wide) == wideMeta-1 && !p.nodes[node].Removed && p.zones.beside(node, wide) == 0 {
			return append(wide, node)
		}
	}
	return narrow
}

// ableToVote returns the nodes that may vote in a range, first those that it takes the least change to have.
func (p *planner) ableToVote(r Range) (able []base.NodeID) {
	voters, members := r.voters(), r.nodes()
	for _, n := range p.order {
		stays := slices.Contains(voters, n.ID) || slices.Contains(members, n.ID) && n.Up && !n.Choked
		if n.takes() || stays && !n.Silent && !n.Leaving {
			able = append(able, n.ID)
		}
	}
	burdened := p.needsAiling(r)
	shunned := func(node base.NodeID) bool { return burdened && p.nodes[node].Slow }
	slices.SortStableFunc(able, func(a, b base.NodeID) int {
		return cmp.Or(
			trueFirst(a == r.Leader, b == r.Leader), trueFirst(!shunned(a), !shunned(b)),
			trueFirst(slices.Contains(voters, a), slices.Contains(voters, b)), trueFirst(p.nodes[a].Up, p.nodes[b].Up),
			trueFirst(slices.Contains(members, a), slices.Contains(members, b)), p.replicas(a)-p.replicas(b),
		)
	})
	return able
}

func (r Range) voters() []base.NodeID {
	return slices.DeleteFunc(r.nodes(), func(node base.NodeID) bool { member, _ := r.Descriptor.On(node); return member.Learner })
}

func (r Range) demoted() []base.NodeID {
	return slices.DeleteFunc(r.nodes(), func(node base.NodeID) bool { member, _ := r.Descriptor.On(node); return !member.Demoted })
}

// moveTowards returns the next step that brings a range to some voters.
func (p *planner) moveTowards(r Range, wanted []base.NodeID) (Move, bool) {
	voters := r.voters()
	in, out := except(wanted, voters), except(voters, wanted)
	lone, spare := p.spareOf(r, wanted)
	switch {
	case r.Demoting || !p.live.Serves(r.Descriptor):
		return Move{}, false
	case slices.Contains(out, spare) && p.nodes[spare].Silent && !r.DemotionFailed: // a swap would delete its replica
		return Move{Demote: spare}, true
	case len(in) > 0 && len(voters) == setSize && len(p.zones.pick(voters, 1)) == setSize: // any two of those will do until the copy is made
		if m, ok := p.demote(r); ok {
			return m, true
		}
	}
	if len(in) > 0 {
		m := Move{Add: slices.MinFunc(in, func(a, b base.NodeID) int {
			return cmp.Or(trueFirst(p.nodes[a].Up, p.nodes[b].Up), p.zones.beside(a, voters)-p.zones.beside(b, voters))
		})}
		if len(voters) >= len(wanted) {
			m.Remove = p.firstToGo(out, append(voters, m.Add))
		}
		return m, r.Moving == nil
	}
	if len(out) > 0 {
		node := p.firstToGo(out, voters)
		if n := p.nodes[node]; n.Up && n.Leaving {
			return Move{Remove: node}, r.Moving == nil
		}
		return Move{Demote: node}, !r.DemotionFailed
	}
	for _, node := range without(except(r.nodes(), voters), spare) {
		if member, _ := r.Descriptor.On(node); !member.Demoted || p.nodes[node].Removed || len(voters) >= r.Want {
			return Move{Remove: node}, r.Moving == nil
		}
	}
	return p.tendSpare(r, lone, spare)
}

// firstToGo returns the one of some voters that should lose its vote first: one without which a majority is up, from the zone that has the most.
func (p *planner) firstToGo(some, voters []base.NodeID) base.NodeID {
	spared := func(node base.NodeID) bool {
		up := slices.DeleteFunc(slices.Clone(voters), func(other base.NodeID) bool { return other == node || !p.nodes[other].Up })
		return 2*len(up) > len(voters)-1
	}
	return slices.MinFunc(some, func(a, b base.NodeID) int {
		return cmp.Or(trueFirst(spared(a), spared(b)), p.zones.beside(b, voters)-p.zones.beside(a, voters), trueFirst(!p.nodes[a].Up, !p.nodes[b].Up))
	})
}

func except(nodes, others []base.NodeID) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return slices.Contains(others, node) })
}
