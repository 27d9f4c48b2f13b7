package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// planner counts what each node will have once the moves under way are done.
type planner struct {
	order  []Node
	nodes  map[base.NodeID]Node
	takers []base.NodeID // may be given replicas
	ranges []Range
	live   Liveness
	zones  zones
	sets   Sets
	scale  scale

	dedicated base.NodeID // the meta leader, in a large cluster

	meta, all   *tally // the latter has all tables
	tables      map[base.TableID]*tally
	peers       peers // by their ranges, and their sets
	arrivals    map[base.NodeID]int
	led         map[base.NodeID]int64 // load
	newLoad     map[base.NodeID]int64 // of the ranges that it has lately been handed, or is being handed
	load        int64                 // of all ranges
	behind      map[base.NodeID]bool  // on some range
	voteChanges map[base.NodeID]int   // under way, by leader

	idle       []bool        // for each range, whether it may still be handed over for balance
	steady     []bool        // for each range, whether it may still move for balance
	waiting    map[need]bool // spares a look at every node for every range
	balancing  int           // moves under way
	uncrowding bool          // some range can still be spread over more zones
	moves      []Move
}

func newPlanner(sets Sets, live Liveness, nodes []Node, ranges []Range) *planner {
	p := &planner{
		order: nodes, nodes: map[base.NodeID]Node{}, ranges: ranges, live: live, zones: newZones(nodes), sets: sets, scale: newScale(nodes, ranges),
		meta: newTally(nil), tables: map[base.TableID]*tally{}, peers: peers{}, arrivals: map[base.NodeID]int{},
		led: map[base.NodeID]int64{}, newLoad: map[base.NodeID]int64{}, behind: map[base.NodeID]bool{}, voteChanges: map[base.NodeID]int{},
		idle: make([]bool, len(ranges)), steady: make([]bool, len(ranges)), waiting: map[need]bool{},
	}
	p.all = newTally(p.zones.fractions(nodes))
	for _, n := range nodes {
		p.nodes[n.ID] = n
		if n.takes() {
			p.takers = append(p.takers, n.ID)
		}
	}
	for _, r := range ranges {
		p.led[r.Leader] += p.scale.weigh(r)
		p.load += r.Load
		if r.isMeta() && p.scale.isLarge() {
			p.dedicated = r.Leader
		}
		if r.NewLeader {
			p.newLoad[r.Leader] += r.Load
		}
		for _, node := range r.Behind {
			p.behind[node] = true
		}
		if r.Demoting {
			p.voteChanges[r.Leader]++
		}
		on := r.nodes()
		if r.Moving != nil {
			on = p.follow(r, *r.Moving)
		}
		p.count(r, on, +1)
	}
	for on := range p.all.on {
		p.peers.count(on[:], +1)
	}
	for _, set := range sets.all {
		p.peers.count(set, +1)
	}
	return p
}

func (r Range) isMeta() bool { return r.Descriptor.ID == base.MetaRange }

// nodes returns a new list of the nodes of a range's replicas.
func (r Range) nodes() []base.NodeID {
	nodes := make([]base.NodeID, len(r.Descriptor.Replicas))
	for i, member := range r.Descriptor.Replicas {
		nodes[i] = member.ID.Node()
	}
	return nodes
}

// table returns zero for the meta group.
func (r Range) table() base.TableID {
	if r.isMeta() {
		return 0
	}
	return r.Descriptor.Span.Start.Table()
}

func (p *planner) tallyOf(r Range) *tally {
	if r.isMeta() {
		return p.meta
	}
	if p.tables[r.table()] == nil {
		p.tables[r.table()] = newTally(p.all.fractions)
	}
	return p.tables[r.table()]
}

func (p *planner) count(r Range, on []base.NodeID, by int) {
	p.tallyOf(r).count(on, by)
	if !r.isMeta() {
		p.all.count(on, by)
	}
}

func (p *planner) replicas(node base.NodeID) int { return p.all.held[node] + p.meta.held[node] }

// follow counts the remaining steps of a move, and returns the nodes that the range is on after them.
func (p *planner) follow(r Range, m Move) []base.NodeID {
	if m.Set != nil {
		p.balancing++
	}
	on := r.nodes()
	for _, s := range m.Steps() {
		if member, present := r.Descriptor.On(s.Add); s.Demote != 0 || member.Demoted {
			p.voteChanges[r.Leader]++
		} else if s.Add != 0 && (!present || member.Learner) {
			p.arrivals[s.Add] += p.weightOf(r)
			// It also takes the place of a demoted replica whose node is leaving.
			on = slices.DeleteFunc(append(without(on, s.Add), s.Add), func(node base.NodeID) bool { return !p.staying(node) && !p.nodes[node].Up })
		}
		on = without(on, s.Remove)
		if s.Lead != 0 {
			p.led[r.Leader] -= p.scale.weigh(r)
			p.led[s.Lead] += p.scale.weigh(r)
			p.newLoad[s.Lead] += r.Load
		}
	}
	return on
}

// start adds a move of the nth range to the plan, and to the counts.
func (p *planner) start(n int, m Move) {
	r := p.ranges[n]
	m.Range = r.Descriptor
	p.moves, p.idle[n], p.steady[n] = append(p.moves, m), false, false
	on := p.follow(r, m)
	p.count(r, r.nodes(), -1)
	p.count(r, on, +1)
	if !r.isMeta() {
		p.peers.count(on, +1)
	}
	// A move that is taken up again counts as an arrival only once it has lasted until the next plan. Those that keep failing would otherwise take every turn.
	if member, _ := r.Descriptor.On(m.Add); member.Learner && !member.Demoted {
		p.arrivals[m.Add] -= p.weightOf(r)
	}
}

// staying reports whether a node is a member that is not on its way out.
func (p *planner) staying(id base.NodeID) bool {
	n, known := p.nodes[id]
	return known && !n.Leaving
}
