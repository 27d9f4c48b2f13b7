// Package placement decides where replicas and leaders should be. It only decides:
// the caller carries out the moves, and asks again.
package placement

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Node is what the planner knows of a node.
type Node struct {
	ID      base.NodeID
	Up      bool
	Leaving bool // draining, lost, or down for too long: its replicas must be rebuilt elsewhere
	Full    bool // too short of disk to take more
}

// Range is what the planner knows of a range.
type Range struct {
	Descriptor base.Descriptor
	Leader     base.NodeID
	Want       int   // replicas
	Load       int64 // requests a second
	Moving     *Move // under way
	NewLeader  bool  // so Load is not yet to be trusted
}

// Move is a change for one range: add a replica, then remove one; hand over
// leadership; or go to another set of nodes, of which the first will lead.
type Move struct {
	Range             base.Descriptor
	Add, Remove, Lead base.NodeID
	Set               []base.NodeID
}

// Step is a part of a move. Exactly one of the nodes is set.
type Step struct{ Add, Remove, Lead base.NodeID }

// Steps returns what to do, in order. The range is never short of a replica, nor has two too many.
func (m Move) Steps() []Step {
	steps := []Step{{Add: m.Add}, {Remove: m.Remove}, {Lead: m.Lead}}
	leavers := slices.DeleteFunc(slices.Clone(m.Range.Replicas), func(r base.Replica) bool { return slices.Contains(m.Set, r.ID.Node()) })
	for i, node := range m.Set {
		_, present := m.Range.On(node)
		if !present {
			steps = append(steps, Step{Add: node})
		}
		if i == 0 { // so that the nodes being relieved send only the first copy
			steps = append(steps, Step{Lead: node})
		}
		if !present && len(leavers) > 0 {
			steps, leavers = append(steps, Step{Remove: leavers[0].ID.Node()}), leavers[1:]
		}
	}
	return slices.DeleteFunc(steps, func(s Step) bool { return s == Step{} })
}

const (
	// arrivalsPerNode bounds the replicas that are being copied to one node, or are about to be.
	arrivalsPerNode = 3
	// leaderMoves bounds the handovers of one plan, since each pauses its range's writes.
	// A large cluster may make one for every two nodes.
	leaderMoves = 16
	// baseLoad is what leading an idle range counts for, in requests a second.
	baseLoad = 100
)

// Plan returns the moves to start now: repairs first, then those that even the nodes out.
// The nodes' order makes the ring, so it should change little.
func Plan(nodes []Node, ranges []Range) []Move {
	p := newPlanner(nodes, ranges)
	var moves []Move
	steady := make([]bool, len(ranges))
	start := func(r Range, m Move) {
		m.Range = r.Descriptor
		p.start(r, m)
		moves = append(moves, m)
	}
	for n, r := range ranges {
		if r.Moving != nil || !p.nodes[r.Leader].Up {
			continue
		}
		if m, ok := p.repair(r); ok {
			start(r, m)
		} else {
			steady[n] = p.isSteady(r)
		}
	}
	// Copies that only tidy must not compete with those that make a range safe again.
	repairing := slices.ContainsFunc(moves, func(m Move) bool { return m.Add != 0 }) ||
		slices.ContainsFunc(ranges, func(r Range) bool { return r.Moving != nil && r.Moving.Add != 0 })
	handovers := 0
	for n, r := range scattered(ranges) {
		if !steady[n] {
			continue
		}
		if m, ok := p.spread(r, n); ok && !repairing {
			start(r, m)
		} else if m, ok := p.shiftLeader(r); ok && !r.NewLeader && handovers < max(leaderMoves, len(nodes)/2) {
			handovers++
			start(r, m)
		}
	}
	return moves
}

// scattered yields ranges by their bit-reversed positions, so that any first few are evenly spaced.
// Moves stop once the nodes are even. In key order, that would leave a table's whole tail
// on the nodes where it was split, and every download would end up waiting for those.
func scattered(ranges []Range) iter.Seq2[int, Range] {
	return func(yield func(int, Range) bool) {
		width := bits.Len(uint(len(ranges)))
		for n := range uint(1) << width {
			if i := int(bits.Reverse(n) >> (bits.UintSize - width)); i < len(ranges) && !yield(i, ranges[i]) {
				return
			}
		}
	}
}

// First returns the nodes for a new table's range, or nil if too few are up.
// The first of them should lead.
func First(nodes []Node, ranges []Range, want int) []base.NodeID {
	p := newPlanner(nodes, ranges)
	var chosen []base.NodeID
	for _, n := range nodes {
		if !n.Leaving {
			chosen = append(chosen, n.ID)
		}
	}
	down := func(id base.NodeID) int64 {
		if p.nodes[id].Up {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(chosen, func(a, b base.NodeID) int {
		return cmp.Or(cmp.Compare(down(a), down(b)), cmp.Compare(p.replicas[a], p.replicas[b]))
	})
	if len(chosen) <= want/2 || down(chosen[want/2]) == 1 {
		return nil
	}
	return chosen[:min(want, len(chosen))]
}

// share names the part of one table that is on one node.
type share struct {
	table base.TableID
	node  base.NodeID
}

// planner counts what each node will have once the moves under way are done.
type planner struct {
	nodes    map[base.NodeID]Node
	replicas map[base.NodeID]int
	shares   map[share]int
	arrivals map[base.NodeID]int
	led      map[base.NodeID]int64 // load
	ring     ring
	sets     sets

	takers []base.NodeID // may be given replicas
	// ranked has the emptiest few takers for each table, until a count changes.
	// Without it, a plan would look at every node for every range.
	ranked map[base.TableID][]base.NodeID
}

func newPlanner(nodes []Node, ranges []Range) *planner {
	p := &planner{
		ring: newRing(nodes), nodes: map[base.NodeID]Node{}, replicas: map[base.NodeID]int{},
		shares: map[share]int{}, arrivals: map[base.NodeID]int{}, led: map[base.NodeID]int64{},
		ranked: map[base.TableID][]base.NodeID{},
	}
	p.sets = sets{all: make([]int, len(p.ring.nodes)), byTable: map[base.TableID]*tableSets{}}
	for _, n := range nodes {
		if p.nodes[n.ID] = n; n.Up && !n.Leaving && !n.Full {
			p.takers = append(p.takers, n.ID)
		}
	}
	for _, r := range ranges {
		for _, member := range r.Descriptor.Replicas {
			p.adjust(r, member.ID.Node(), +1)
		}
		p.led[r.Leader] += r.weight()
		if r.Moving != nil {
			p.count(r, *r.Moving)
		}
		if r.isMeta() {
			continue
		}
		p.sets.of(r).ranges++
		if set, ok := p.ring.setOf(r); ok {
			p.sets.adjust(r, set, +1)
		}
	}
	return p
}

func (r Range) isMeta() bool { return r.Descriptor.ID == base.MetaRange }

func (r Range) weight() int64 { return baseLoad + r.Load }

func (r Range) on(node base.NodeID) share {
	if r.isMeta() {
		return share{node: node}
	}
	return share{r.Descriptor.Span.Start.Table(), node}
}

func (p *planner) adjust(r Range, node base.NodeID, by int) {
	p.replicas[node] += by
	p.shares[r.on(node)] += by
	clear(p.ranked)
}

// count enters what is left of a move.
func (p *planner) count(r Range, m Move) {
	for _, s := range m.Steps() {
		if member, present := r.Descriptor.On(s.Add); s.Add != 0 && (!present || member.Learner) {
			if p.arrivals[s.Add]++; !present {
				p.adjust(r, s.Add, +1)
			}
		}
		if _, present := r.Descriptor.On(s.Remove); present {
			p.adjust(r, s.Remove, -1)
		}
		if s.Lead != 0 {
			p.led[r.Leader] -= r.weight()
			p.led[s.Lead] += r.weight()
		}
	}
}

// start enters a move that this plan makes.
func (p *planner) start(r Range, m Move) {
	p.count(r, m)
	if m.Set == nil {
		return
	}
	if from, ok := p.ring.setOf(r); ok {
		p.sets.adjust(r, from, -1)
	}
	p.sets.adjust(r, p.ring.position[m.Set[0]], +1)
	for _, table := range p.sets.byTable {
		table.emptiest = nil
	}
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

// rank returns the emptiest takers for r's table, in order: more than r has replicas, if there are that many.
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

// staying reports whether a node is a member that is not on its way out.
func (p *planner) staying(id base.NodeID) bool {
	n, known := p.nodes[id]
	return known && !n.Leaving
}

// repair returns the step that brings a range nearer to its proper members.
func (p *planner) repair(r Range) (Move, bool) {
	var sound []base.NodeID
	var leaving, learner base.NodeID
	for _, member := range r.Descriptor.Replicas {
		switch node := member.ID.Node(); {
		case member.Learner:
			learner = node
		case p.staying(node):
			sound = append(sound, node)
		default:
			leaving = node
		}
	}
	short := len(sound) < r.Want
	switch {
	case learner != 0 && short && p.nodes[learner].Up && p.staying(learner):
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
		return Move{Remove: slices.MaxFunc(sound, p.byFullness(r))}, true
	}
	return Move{}, false
}

// isSteady reports whether a range can afford a move that it does not need.
func (p *planner) isSteady(r Range) bool {
	return !r.isMeta() && !slices.ContainsFunc(r.Descriptor.Replicas, func(m base.Replica) bool {
		return !p.nodes[m.ID.Node()].Up || !p.staying(m.ID.Node())
	})
}

// shiftLeader hands a range over if that clearly narrows the gap between two nodes' loads.
// The margin keeps noise in the loads from moving leaders back and forth.
func (p *planner) shiftLeader(r Range) (Move, bool) {
	to := slices.MinFunc(r.Descriptor.Replicas, func(a, b base.Replica) int {
		return cmp.Compare(p.led[a.ID.Node()], p.led[b.ID.Node()])
	}).ID.Node()
	margin := max(r.weight()/2, p.led[r.Leader]/8)
	return Move{Lead: to}, p.led[r.Leader]-p.led[to] > r.weight()+margin
}
