package placement

import "github.com/quarrytide/tidemark/internal/base"

// share names the part of one table that is on one node.
type share struct {
	table base.TableID
	node  base.NodeID
}

// planner counts what each node will have once the moves under way are done.
type planner struct {
	nodes       map[base.NodeID]Node
	replicas    map[base.NodeID]int
	shares      map[share]int
	arrivals    map[base.NodeID]int
	led         map[base.NodeID]int64 // load
	newLoad     map[base.NodeID]int64 // of the ranges that it has lately been handed, or is being handed
	load        int64                 // of all ranges
	behind      map[base.NodeID]bool  // on some range
	voteChanges map[base.NodeID]int   // under way, by leader
	live        Liveness
	zones       zones
	sets        sets

	takers      []base.NodeID        // may be given replicas
	takerByZone map[zone]base.NodeID // one of those
	// ranked caches, for each table, the nodes that can take a replica, emptiest first,
	// until a count changes. Without it, a plan would look at every node for every range.
	ranked map[base.TableID][]base.NodeID
}

func newPlanner(list Sets, live Liveness, nodes []Node, ranges []Range) *planner {
	p := &planner{
		live: live, voteChanges: map[base.NodeID]int{}, zones: newZones(nodes), takerByZone: map[zone]base.NodeID{},
		sets: newSets(list), nodes: map[base.NodeID]Node{}, replicas: map[base.NodeID]int{},
		shares: map[share]int{}, arrivals: map[base.NodeID]int{}, led: map[base.NodeID]int64{},
		newLoad: map[base.NodeID]int64{}, behind: map[base.NodeID]bool{}, ranked: map[base.TableID][]base.NodeID{},
	}
	for _, n := range nodes {
		if p.nodes[n.ID] = n; n.takes() {
			p.takers, p.takerByZone[p.zones.of(n.ID)] = append(p.takers, n.ID), n.ID
		}
	}
	for _, r := range ranges {
		for _, member := range r.Descriptor.Replicas {
			p.adjust(r, member.ID.Node(), +1)
		}
		p.led[r.Leader] += r.weight()
		if p.load += r.Load; r.NewLeader {
			p.newLoad[r.Leader] += r.Load
		}
		for _, node := range r.Behind {
			p.behind[node] = true
		}
		if r.Demoting {
			p.voteChanges[r.Leader]++
		}
		if r.Moving != nil {
			p.count(r, *r.Moving)
		}
		if r.isMeta() {
			continue
		}
		p.sets.of(r).ranges++
		if set, ok := p.sets.setOf(r); ok {
			p.sets.adjust(r, set, +1)
		}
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

// count adds the remaining steps of a move to the counts.
func (p *planner) count(r Range, m Move) {
	for _, s := range m.Steps() {
		if member, present := r.Descriptor.On(s.Add); s.Demote != 0 || member.Demoted {
			p.voteChanges[r.Leader]++
		} else if s.Add != 0 && (!present || member.Learner) {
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
			p.newLoad[s.Lead] += r.Load
		}
	}
}

// start adds a move that this plan makes to the counts.
func (p *planner) start(r Range, m Move) {
	p.count(r, m)
	// A move that is taken up again counts as an arrival only once it has lasted until the next plan. Those that keep failing would otherwise take every turn.
	if member, _ := r.Descriptor.On(m.Add); member.Learner && !member.Demoted {
		p.arrivals[m.Add]--
	}
	if m.Set == nil {
		return
	}
	if from, ok := p.sets.setOf(r); ok {
		p.sets.adjust(r, from, -1)
	}
	p.sets.adjust(r, p.sets.index[trioOf(m.Set)], +1)
	for _, table := range p.sets.byTable {
		table.emptiest = nil
	}
}

// staying reports whether a node is a member that is not on its way out.
func (p *planner) staying(id base.NodeID) bool {
	n, known := p.nodes[id]
	return known && !n.Leaving
}
