package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Most transactions need several leaders, so the one that is nearest to its limit sets the tail of all. Leaderships therefore move until the
// nodes' levels are even. A level is the weight that a node leads, over the part of a machine that it has. See journal/even-leaders.md.
const (
	// A gap of under levelMargin may be noise, and moves nothing. Each step of a chain that bridges a wider one needs chainMargin.
	levelMargin, chainMargin = 0.1, 0.02
	// A range is light if it has under one in lightShare of a node's weight.
	lightShare = 8
	// A node cannot give up its work as a follower. So each share of its CPU that its host takes, beyond usualTheft,
	// costs theftCost times that share of what it can lead. One that would be left with under leastCapacity is slow anyway.
	usualTheft, theftCost, leastCapacity = 0.1, 1.5, 0.25
	// Thefts come and go, so a node that would take more is judged as if it lost theftMargin more.
	theftMargin = 0.05
)

// level returns a node's level, if it led some more weight.
func (p *planner) level(node base.NodeID, more int64) float64 {
	stolen := p.nodes[node].Stolen
	if more > 0 {
		stolen += theftMargin
	}
	return float64(p.led[node]+more) / max(1-theftCost*max(stolen-usualTheft, 0), leastCapacity)
}

// levelFor is [planner.level] for deciding who should lead a range. The meta leader of a large cluster stands in only for light ones.
func (p *planner) levelFor(r Range, node base.NodeID, more int64) float64 {
	if node == p.dedicated && lightShare*p.scale.weigh(r) > p.scale.metaWeight() {
		more += p.scale.total
	}
	return p.level(node, more)
}

// byLevel orders nodes by the levels that they would have with a range.
func (p *planner) byLevel(r Range, a, b base.NodeID) int {
	weight := p.scale.weigh(r)
	return cmp.Compare(p.levelFor(r, a, weight), p.levelFor(r, b, weight))
}

// mayShift reports whether the nth range may be handed over for balance.
func (p *planner) mayShift(n int) bool { return p.idle[n] && !p.ranges[n].NewLeader }

// mayTakeOver reports whether a member may be handed its range for balance.
// A node that is catching up on any range is given none, since that work takes all of its cores. Nor is one that takes no entries.
func (p *planner) mayTakeOver(r Range, member base.Replica) bool {
	node := member.ID.Node()
	return node != r.Leader && !member.Learner && !p.behind[node] && !p.nodes[node].Yields && !p.nodes[node].Choked
}

// pressures returns, for each node, the highest level from which light ranges could be passed to it through any chain of nodes.
// A node shares its ranges with only a few. If each compared only itself with those, the margins would add up along the chain.
func (p *planner) pressures() map[base.NodeID]float64 {
	takers := map[base.NodeID][]base.NodeID{}
	for n, r := range p.ranges {
		if !p.mayShift(n) || lightShare*p.scale.weigh(r) > p.led[r.Leader] {
			continue
		}
		known := takers[r.Leader]
		for _, member := range r.Descriptor.Replicas {
			if node := member.ID.Node(); !slices.Contains(known, node) && p.mayTakeOver(r, member) {
				known = append(known, node)
				takers[r.Leader] = known
			}
		}
	}
	pressures := map[base.NodeID]float64{}
	var spread func(base.NodeID, float64)
	spread = func(node base.NodeID, level float64) {
		if pressures[node] < level {
			pressures[node] = level
			for _, taker := range takers[node] {
				spread(taker, level)
			}
		}
	}
	highestFirst := func(a, b base.NodeID) int { return cmp.Compare(p.level(b, 0), p.level(a, 0)) }
	for _, node := range slices.SortedFunc(maps.Keys(takers), highestFirst) {
		spread(node, p.level(node, 0))
	}
	return pressures
}

// shiftLeader hands a range over if that narrows the gap between two nodes, and the taker stays clearly below the leader or the pressure on that.
func (p *planner) shiftLeader(r Range, pressure float64) (Move, bool) {
	var to base.NodeID
	for _, member := range r.Descriptor.Replicas {
		if node := member.ID.Node(); p.mayTakeOver(r, member) && (to == 0 || p.byLevel(r, node, to) < 0) {
			to = node
		}
	}
	weight, own := p.scale.weigh(r), p.levelFor(r, r.Leader, 0)
	after, helps := p.levelFor(r, to, weight), false
	switch {
	case r.Leader == p.dedicated: // it takes a range only with the margins, so it can give one up without them
		helps = after < own
	case after < own*(1-levelMargin):
		helps = p.levelFor(r, to, weight+weight/2) < own
	case after < pressure*(1-levelMargin):
		helps = p.levelFor(r, to, 2*weight) < own && after < own*(1-chainMargin)
	}
	return Move{Lead: to}, to != 0 && helps && p.canAbsorb(to, r)
}

// canAbsorb reports whether a node may be handed a range now, or must first get used to those that it has just been handed.
func (p *planner) canAbsorb(node base.NodeID, r Range) bool {
	step := max(p.load/int64(len(p.nodes))/rampSteps, leastStep)
	return p.newLoad[node] == 0 || p.newLoad[node]+r.Load <= step
}
