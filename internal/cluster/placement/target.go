package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// repairWidth is how many nodes should take a dead node's replicas at once. More would be quicker, but would give the survivors more peers.
const repairWidth = 10

// target is a node that could take a replica of some range.
type target struct {
	node        base.NodeID
	roomy, poor bool // it may hold more of the table; it has too little
	roomyInAll  bool // the same, of all tables
	poorInAll   bool
	busy        bool
	widens      bool // it has no arrivals, and too few others have any
	strangers   int  // the peers that it would gain
	surplus     float64
	replicas    int
}

// byEconomy orders targets by the moves and the peers that they would cost.
func byEconomy(a, b target) int {
	return cmp.Or(trueFirst(a.poor, b.poor), trueFirst(a.roomy, b.roomy), trueFirst(a.poorInAll, b.poorInAll), trueFirst(a.roomyInAll, b.roomyInAll),
		a.strangers-b.strangers, trueFirst(!a.busy, !b.busy), cmp.Compare(a.surplus, b.surplus), a.replicas-b.replicas)
}

// bySpeed is for a range that lacks a replica. Among the nodes that have room, it puts first those that keep many at work.
func bySpeed(a, b target) int {
	return cmp.Or(trueFirst(a.roomy, b.roomy), trueFirst(a.roomyInAll, b.roomyInAll), trueFirst(a.widens, b.widens),
		trueFirst(!a.busy && (a.poor || a.strangers == 0), !b.busy && (b.poor || b.strangers == 0)), byEconomy(a, b))
}

// byUrgency is for a range that has only one replica left.
func byUrgency(a, b target) int { return cmp.Or(trueFirst(!a.busy, !b.busy), bySpeed(a, b)) }

// need is all that the choice of a target depends on in a range.
type need struct {
	table    base.TableID
	on       trio
	replaced base.NodeID
}

// targetFor returns the best node for another replica of r, or zero if there is none for now.
func (p *planner) targetFor(r Range, replaced base.NodeID) base.NodeID {
	var key need
	if nodes := r.nodes(); len(nodes) == setSize {
		key = (need{r.table(), trioOf(nodes), replaced})
		if p.waiting[key] {
			return 0
		}
	}
	if node := p.candidate(r, replaced); node != 0 && !p.hasManyArrivals(node) {
		return node
	}
	p.waiting[key] = true
	return 0
}

// candidate is [planner.targetFor], however many replicas are on their way to that node. The replicas on nodes
// that are leaving do not count against their zones, and nor does one that the newcomer replaces.
func (p *planner) candidate(r Range, replaced base.NodeID) base.NodeID {
	others := slices.DeleteFunc(r.nodes(), func(node base.NodeID) bool { return node == replaced || !p.staying(node) || p.isStuck(r, node) })
	width := 0
	for _, arrivals := range p.arrivals {
		width += min(arrivals, 1)
	}
	var targets []target
	for _, node := range p.takers {
		if _, present := r.Descriptor.On(node); present || !p.zones.admit(node, others, r.Want) {
			continue
		}
		t := target{node: node, busy: p.hasManyArrivals(node), replicas: p.replicas(node)}
		if table := p.tallyOf(r); !r.isMeta() {
			t.roomy, t.poor, t.surplus = table.room(node) > 0, table.spare(node) < 0, table.surplus(node)
			t.roomyInAll, t.poorInAll = p.all.room(node) > 0, p.all.spare(node) < 0
			t.widens = p.arrivals[node] == 0 && width < repairWidth
			if t.roomy { // if none has room, the emptiest will do
				t.strangers = p.peers.strangers(node, others)
			}
		}
		targets = append(targets, t)
	}
	if ailing := func(t target) bool { return p.nodes[t.node].Ailing }; slices.ContainsFunc(targets, func(t target) bool { return !ailing(t) }) {
		targets = slices.DeleteFunc(targets, ailing)
	}
	switch voters := p.liveVoters(r); {
	case len(targets) == 0:
		return 0
	case voters <= 1:
		return slices.MinFunc(targets, byUrgency).node
	case voters < r.Want:
		return slices.MinFunc(targets, bySpeed).node
	}
	return slices.MinFunc(targets, byEconomy).node
}

// weightOf returns what a new replica of a range adds to its node's arrivals.
func (p *planner) weightOf(r Range) int {
	if r.Small && p.liveVoters(r) < r.Want {
		return 1
	}
	return smallPerArrival
}

func (p *planner) hasManyArrivals(node base.NodeID) bool {
	return p.arrivals[node] >= arrivalsPerNode*smallPerArrival
}

// liveVoters returns how many of a range's voters are on nodes that are up.
func (p *planner) liveVoters(r Range) (voters int) {
	for _, member := range r.Descriptor.Replicas {
		if !member.Learner && p.nodes[member.ID.Node()].Up {
			voters++
		}
	}
	return voters
}

// byFullness orders nodes by how much they hold of r's table, and then of everything.
func (p *planner) byFullness(r Range) func(a, b base.NodeID) int {
	held := p.tallyOf(r).held
	return func(a, b base.NodeID) int { return cmp.Or(held[a]-held[b], p.replicas(a)-p.replicas(b)) }
}
