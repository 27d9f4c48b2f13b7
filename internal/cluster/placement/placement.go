// Package placement decides where replicas and leaders should be. It only decides:
// the caller carries out the moves, and asks again.
package placement

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// Node is what the planner knows of a node.
type Node struct {
	ID      base.NodeID
	Zone    string
	Up      bool
	Crashed bool // its process has died, and another node is stopping
	Silent  bool // lost, or down for longer than a restart takes
	Lost    bool
	Removed bool // draining or lost
	Leaving bool // removed, or down for too long: its replicas must be rebuilt elsewhere
	Full    bool // too short of disk to take more, or damaged
	Damaged bool
	Exports bool // partners are downloading its rows, from it or from export nodes
	Choked  bool // so full that it takes no writes
	Yields  bool // it should lead nothing
	Slow    bool // it is far slower than the others
	Ailing  bool // it is slow, and has stayed so without its leaderships
	// Wait is what its stalls or its syncs cost a request, by its last report.
	Wait time.Duration
	// Stolen is the share of the CPU time that its machine wants and its host withholds.
	Stolen float64
}

// takes reports whether the node may be given more.
func (n Node) takes() bool { return n.Up && !n.Leaving && !n.Full }

// Range is what the planner knows of a range.
type Range struct {
	Descriptor base.Descriptor
	Leader     base.NodeID
	Want       int           // replicas
	Load       int64         // requests a second
	Moving     *Move         // under way
	Small      bool          // it is known to have so few rows that copying them takes next to no time
	NewLeader  bool          // it has lately been handed over
	Behind     []base.NodeID // whose replicas are catching up
	Ready      []base.NodeID // whose demoted replicas have caught up
	// A demotion is not the move under way, since it can go beside one. After one that failed, the range rests from those alone.
	Demoting, DemotionFailed bool
	MayTie                   bool // the cluster's version has tie-breakers
}

// Move is a change for one range: add a replica, then remove one; hand over
// leadership; demote a voter; go to another set of nodes, of which the first will lead; or change its observers.
type Move struct {
	Range                     base.Descriptor
	Add, Remove, Lead, Demote base.NodeID
	Set                       []base.NodeID
	Leavers                   []base.NodeID // goes with Set: whom each of its newcomers replaces
	Swaps                     bool          // goes with Set: a newcomer never votes beside its leaver, at the price of a handover more
	Observers                 *base.Observers
	// These are for the meta group, and have no steps: keep a learner on a node, or begin a tie from a voter to a learner.
	Spare base.NodeID
	Tie   [2]base.NodeID
}

// Step is a part of a move. Exactly one field is set, but for Replacing, which goes with Add.
type Step struct {
	Add, Remove, Lead, Demote base.NodeID
	Replacing                 base.NodeID // loses its vote as the newcomer gets one
	Observers                 *base.Observers
}

// Steps returns the move's steps in order. During them the range never has too few working replicas, and has at most one too many.
func (m Move) Steps() []Step {
	steps := []Step{{}, {Remove: m.Remove}, {Lead: m.Lead}, {Observers: m.Observers}, {Demote: m.Demote}}
	if m.Add != 0 {
		steps[0] = Step{Add: m.Add, Replacing: m.Remove}
	}
	leavers := m.Leavers
	for i, node := range m.Set {
		_, present := m.Range.On(node)
		if !present && m.Swaps && len(leavers) > 0 {
			steps = append(steps, Step{Add: node, Replacing: leavers[0]})
		} else if !present {
			steps = append(steps, Step{Add: node})
		}
		if i == 0 { // so that the nodes being relieved send only the first snapshot
			steps = append(steps, Step{Lead: node})
		}
		if !present && len(leavers) > 0 {
			steps, leavers = append(steps, Step{Remove: leavers[0]}), leavers[1:]
		}
	}
	return slices.DeleteFunc(steps, func(s Step) bool { return s == Step{} })
}

const (
	// arrivalsPerNode bounds the replicas that are being copied to one node, or are about to be.
	arrivalsPerNode = 3
	// The repair of a small range only waits for syncs, which several can share. So smallPerArrival of those count as one.
	smallPerArrival = 4
	// leaderMoves bounds the handovers of one plan, since each pauses its range's writes.
	// A large cluster may make one for every two nodes.
	leaderMoves = 16
	// A node's caches are cold for the ranges that it takes over, and each handover pauses a range. So a node comes to
	// a usual share of the load in rampSteps steps, of at least leastStep requests a second each.
	rampSteps, leastStep = 4, 500
)

// Plan returns the moves to start now: demotions and repairs first, then those that even the nodes out.
func Plan(sets Sets, live Liveness, nodes []Node, ranges []Range) []Move {
	p := newPlanner(sets, live, nodes, ranges)
	handovers, mostHandovers := 0, max(leaderMoves, len(nodes)/2)
	for _, n := range p.mostEndangeredFirst() {
		r := ranges[n]
		if r.Descriptor.Tied {
			if m, ok := p.planTied(r); ok {
				p.start(n, m)
			}
		} else if m, ok := p.demoteCrashed(r); ok {
			p.start(n, m)
		} else if voters := p.metaVoters(r); voters != nil {
			if m, ok := p.moveTowards(r, voters); ok {
				p.start(n, m)
			} else if m, ok := p.unseat(r); ok && r.Moving == nil && !r.Demoting {
				handovers++
				p.start(n, m)
			}
		} else if m, ok := p.demote(r); ok {
			p.start(n, m)
		} else if r.Moving != nil || r.Demoting {
			continue
		} else if m, ok := p.repair(r); ok {
			p.start(n, m)
		} else if m, ok := p.unseat(r); ok && handovers < mostHandovers {
			handovers++
			p.start(n, m)
		} else {
			p.idle[n] = p.hasSoundVoters(r)
			p.steady[n] = p.idle[n] && r.Descriptor.Voters() == len(r.Descriptor.Replicas)
		}
	}
	if !slices.ContainsFunc(p.moves, func(m Move) bool { return m.Add != 0 }) {
		p.relieveAiling()
	}
	// Moves that only improve the balance must not compete with those that restore a range's replicas.
	repairing := slices.ContainsFunc(p.moves, func(m Move) bool { return m.Add != 0 }) ||
		slices.ContainsFunc(ranges, func(r Range) bool { return r.Moving != nil && r.Moving.Add != 0 })
	for n, r := range scattered(ranges) {
		if !p.steady[n] {
			continue
		}
		if m, ok := p.rescue(r); ok {
			p.start(n, m)
		} else if repairing {
			continue
		} else if m, ok := p.uncrowd(r); ok {
			p.start(n, m)
		}
	}
	if !repairing && !p.uncrowding {
		p.balanceAll()
	}
	pressures := p.pressures()
	for n, r := range scattered(ranges) {
		if !p.mayShift(n) || handovers == mostHandovers {
			continue
		}
		if m, ok := p.shiftLeader(r, pressures[r.Leader]); ok {
			handovers++
			p.start(n, m)
		}
	}
	return p.moves
}

// mostEndangeredFirst returns the places of the ranges that have a leader: the meta group, and then those with the fewest live voters.
func (p *planner) mostEndangeredFirst() []int {
	var byLiveVoters [setSize + 1][]int
	for n, r := range p.ranges {
		voters := min(p.liveVoters(r), setSize)
		if r.isMeta() {
			voters = 0
		}
		if p.nodes[r.Leader].Up {
			byLiveVoters[voters] = append(byLiveVoters[voters], n)
		}
	}
	return slices.Concat(byLiveVoters[:]...)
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

// hasSoundVoters reports whether a range may be handed over for balance. To move for balance, it must also have no learner.
func (p *planner) hasSoundVoters(r Range) bool {
	return !r.isMeta() && r.Descriptor.Voters() > 1 && !r.Descriptor.IsJoint() && !slices.ContainsFunc(r.Descriptor.Replicas, func(m base.Replica) bool {
		return !m.Demoted && (m.Learner || p.live.State(r.Descriptor, m.ID.Node()) != quorum.Confirmed || !p.staying(m.ID.Node()))
	})
}
