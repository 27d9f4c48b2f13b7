package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A write waits for a majority, so a range whose majority is ailing goes at the pace of those nodes, whoever leads it. Most transactions
// write to several ranges and hold their locks meanwhile, so a few such ranges delay nearly all. journal/slow-machines.md has the measurements.

// A range that needs a majority gets it at the pace of a repair. Other copies can wait, and are work for machines that already
// do the ailing ones' share. So one of those is made at a time for every nodesPerRelief nodes.
const nodesPerRelief = 4

// relieveAiling moves replicas off ailing nodes: those of the ranges that need them first, and the busiest first.
// Nothing moves back while a node is slow, since it takes nothing for balance.
func (p *planner) relieveAiling() {
	if !slices.ContainsFunc(p.order, func(n Node) bool { return n.Slow }) {
		return
	}
	room := len(p.order) / nodesPerRelief
	var burdened []int
	for n, r := range p.ranges {
		if r.Moving != nil && r.Moving.Add != 0 {
			room--
		} else if p.steady[n] && p.burdenOf(r) != 0 {
			burdened = append(burdened, n)
		}
	}
	slices.SortStableFunc(burdened, func(a, b int) int {
		x, y := p.ranges[a], p.ranges[b]
		return cmp.Or(trueFirst(p.needsAiling(x), p.needsAiling(y)), cmp.Compare(y.Load, x.Load))
	})
	for _, n := range burdened {
		r := p.ranges[n]
		if room <= 0 && !p.needsAiling(r) {
			return
		}
		from := p.burdenOf(r)
		if to := p.soundTarget(r, from); from != 0 && to != 0 {
			p.start(n, Move{Add: to, Remove: from})
			room--
		}
	}
}

// needsAiling reports whether a range has no majority without ailing nodes. Once a slow node is behind on it, it does not wait to see whether they stay slow.
func (p *planner) needsAiling(r Range) bool {
	suffers := slices.ContainsFunc(r.Behind, func(node base.NodeID) bool { return p.nodes[node].Slow && p.nodes[node].Up })
	return !r.Descriptor.HasQuorum(func(node base.NodeID) bool { return !p.nodes[node].Ailing && (!suffers || !p.nodes[node].Slow) })
}

// burdenOf returns the slow node that a range should leave, or zero. An ailing one that is behind on a range is no help to it when another falters,
// and costs its leader a snapshot each time that the log has gone on without it. So it sheds such ranges, down to half of its share.
func (p *planner) burdenOf(r Range) base.NodeID {
	slow := func(node base.NodeID) bool { return p.nodes[node].Slow }
	behind := p.fullest(r, func(node base.NodeID) bool { return slow(node) && slices.Contains(r.Behind, node) })
	switch {
	case p.needsAiling(r):
		return cmp.Or(behind, p.fullest(r, slow))
	case p.nodes[behind].Ailing && 2*float64(p.all.held[behind]) > p.all.share(behind):
		return behind
	}
	return 0
}

// soundTarget returns a node that is not slow, and can take the place of one of a range's nodes now, or else zero.
func (p *planner) soundTarget(r Range, from base.NodeID) (to base.NodeID) {
	others := without(r.nodes(), from)
	for _, node := range p.takers {
		_, present := r.Descriptor.On(node)
		fit := !present && !p.nodes[node].Yields && !p.hasManyArrivals(node) && p.zones.admit(node, others, r.Want)
		if fit && (to == 0 || p.byFullness(r)(node, to) < 0) {
			to = node
		}
	}
	return to
}
