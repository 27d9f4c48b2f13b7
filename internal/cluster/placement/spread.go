package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A replica moves for balance only if a node has too many or too few, and never so that another comes to. So growing or shrinking copies
// about the least that it can. A range goes to a set if all the moves that this takes are of use, and otherwise where that makes the fewest new peers.

// While partners are downloading, one range moves for balance at a time for every nodesPerNightMove nodes. With none, exports that overlap would stop it for good.
const nodesPerNightMove = 16

func (n Node) takesForBalance() bool { return n.takes() && !n.Yields }

// option is a way to even out a node.
type option struct {
	from      trio
	nth       int // of the movable ranges there
	to        []base.NodeID
	set       bool
	evensSets bool    // from has more than a set's share, and to has less
	mends     float64 // how many uneven nodes it helps, for each move
	strangers int
	busy      bool
	gap       float64 // between what it leaves and where it goes
	turn      float64 // tells equal ones apart
}

func byMerit(a, b option) int {
	kind := cmp.Or(trueFirst(a.set, b.set), trueFirst(a.evensSets, b.evensSets))
	if !a.set && !b.set {
		kind = cmp.Or(cmp.Compare(b.mends, a.mends), a.strangers-b.strangers)
	}
	return cmp.Or(kind, trueFirst(!a.busy, !b.busy), cmp.Compare(b.gap, a.gap), cmp.Compare(a.turn, b.turn), slices.Compare(a.from[:], b.from[:]))
}

// byThrift is for a cluster that has just grown. Splits leave a node short by one replica at a time, and then it is worth a few more moves to keep to the sets.
func byThrift(a, b option) int { return cmp.Or(cmp.Compare(b.mends, a.mends), byMerit(a, b)) }

// balance starts the moves that even out one table, or all tables together.
func (p *planner) balance(t *tally) {
	var uneven []base.NodeID
	for _, n := range p.order {
		if n.Up && !n.Leaving && t.isUneven(n.ID) {
			uneven = append(uneven, n.ID)
		}
	}
	night := slices.ContainsFunc(p.order, func(n Node) bool { return n.Exports })
	for len(uneven) > 0 && (!night || p.balancing*nodesPerNightMove < len(p.order)) {
		node := slices.MaxFunc(uneven, func(a, b base.NodeID) int { return cmp.Compare(math.Abs(t.surplus(a)), math.Abs(t.surplus(b))) })
		options, order := p.optionsFor(t, node), byMerit
		if slices.ContainsFunc(p.takers, func(n base.NodeID) bool { return t.spare(n) < -1 }) {
			order = byThrift
		}
		if len(options) == 0 || slices.MinFunc(options, order).busy {
			uneven = without(uneven, node)
			continue
		}
		best := slices.MinFunc(options, order)
		n := t.movable[best.from][best.nth]
		p.start(n, p.moveTo(p.ranges[n], best.to, best.set && p.sets.ring))
	}
}

// listMovable is put off until some node is uneven, since most plans find none.
func (p *planner) listMovable() {
	p.all.movable = map[trio][]int{}
	for _, t := range p.tables {
		t.movable = map[trio][]int{}
	}
	for n, r := range scattered(p.ranges) {
		if nodes := r.nodes(); p.steady[n] && len(nodes) == setSize {
			on, t := trioOf(nodes), p.tallyOf(r)
			t.movable[on], p.all.movable[on] = append(t.movable[on], n), append(p.all.movable[on], n)
		}
	}
}

// optionsFor returns the moves that take a replica from a node that has too many, or give one to a node that has too few.
func (p *planner) optionsFor(t *tally, node base.NodeID) (options []option) {
	gives := t.room(node) < 0
	if !gives && (t.spare(node) >= 0 || !p.nodes[node].takesForBalance()) {
		return nil
	}
	if t.movable == nil {
		p.listMovable()
	}
	sets := slices.DeleteFunc(slices.Clone(p.sets.all), func(set []base.NodeID) bool { return slices.Contains(set, node) == gives })
	for from, movable := range t.movable {
		for len(movable) > 0 && !p.steady[movable[0]] {
			movable = movable[1:]
		}
		t.movable[from] = movable
		if len(movable) == 0 || slices.Contains(from[:], node) != gives {
			continue
		}
		// Steps of the golden ratio cover the sets evenly, and keep any few neighbouring ranges far apart.
		_, first := math.Modf(float64(movable[0]) * math.Phi)
		for i, set := range sets {
			if o, ok := p.toSet(t, from, set); ok {
				_, o.turn = math.Modf(1 + float64(i)/float64(len(sets)) - first)
				options = append(options, o)
			}
		}
		leavers, newcomers := from[:], []base.NodeID{node}
		if gives {
			leavers, newcomers = newcomers, p.takers
		}
		for _, leaver := range leavers {
			for _, newcomer := range newcomers {
				if o, ok := p.toNode(t, from, leaver, newcomer); ok {
					options = append(options, o)
				}
			}
		}
	}
	return options
}

// toSet is the option of going to a set. Each move must go from a node above its share to one below.
func (p *planner) toSet(t *tally, from trio, set []base.NodeID) (option, bool) {
	if slices.ContainsFunc(set, func(n base.NodeID) bool {
		return !slices.Contains(from[:], n) && (t.surplus(n) >= 0 || !p.nodes[n].takesForBalance())
	}) ||
		slices.ContainsFunc(from[:], func(n base.NodeID) bool { return !slices.Contains(set, n) && t.surplus(n) <= 0 }) {
		return option{}, false
	}
	here, there, sets := t.on[from], t.on[trioOf(set)], len(p.sets.all)
	return p.complete(t, option{from: from, to: set, set: true, evensSets: here*sets > t.ranges && (there+1)*sets <= t.ranges, gap: float64(here - there)})
}

// toNode is the option of moving one replica.
func (p *planner) toNode(t *tally, from trio, leaver, newcomer base.NodeID) (option, bool) {
	if t.spare(leaver) <= 0 || t.room(newcomer) <= 0 || slices.Contains(from[:], newcomer) || !p.nodes[newcomer].takesForBalance() {
		return option{}, false
	}
	o := option{from: from, to: append(without(from[:], leaver), newcomer), gap: t.surplus(leaver) - t.surplus(newcomer)}
	o.strangers = p.peers.strangers(newcomer, o.to)
	if !p.zones.admit(newcomer, o.to, setSize) {
		return option{}, false
	}
	return p.complete(t, o)
}

// complete finds a range for an option: one whose own table it makes no less even.
func (p *planner) complete(t *tally, o option) (option, bool) {
	leavers, newcomers := without(o.from[:], o.to...), without(o.to, o.from[:]...)
	o.busy = p.anyBusy(newcomers)
	for _, node := range slices.Concat(leavers, newcomers) {
		if t.isUneven(node) {
			o.mends++
		}
	}
	o.mends /= float64(len(newcomers))
	o.nth = slices.IndexFunc(t.movable[o.from], func(n int) bool {
		table := p.tallyOf(p.ranges[n])
		return p.steady[n] && !slices.ContainsFunc(leavers, func(node base.NodeID) bool { return table.spare(node) <= 0 }) &&
			!slices.ContainsFunc(newcomers, func(node base.NodeID) bool { return table.room(node) <= 0 })
	})
	return o, o.nth >= 0
}

func (p *planner) anyBusy(nodes []base.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node base.NodeID) bool { return p.hasManyArrivals(node) })
}

// balanceAll evens out each table, and then the tables that are too small for that.
func (p *planner) balanceAll() {
	for _, table := range slices.Sorted(maps.Keys(p.tables)) {
		p.balance(p.tables[table])
	}
	if len(p.tables) > 1 {
		p.balance(p.all)
	}
}

// uncrowd moves a range that has too many replicas in one zone, to the set that holds least of its table. A set that needs fewer moves goes first while it has less than its share.
func (p *planner) uncrowd(r Range) (Move, bool) {
	if !p.zones.matter() || len(r.Descriptor.Replicas) != setSize || len(p.zones.crowded(r.nodes(), r.Want)) == 0 {
		return Move{}, false
	}
	t, nodes := p.tallyOf(r), r.nodes()
	key := need{table: r.table(), on: trioOf(nodes)}
	if p.waiting[key] {
		return Move{}, false
	}
	open := slices.DeleteFunc(slices.Clone(p.sets.all), func(set []base.NodeID) bool {
		return slices.ContainsFunc(set, func(node base.NodeID) bool { return !p.nodes[node].takesForBalance() })
	})
	cost := func(set []base.NodeID) int {
		if on := t.on[trioOf(set)]; (on+1)*len(p.sets.all) > t.ranges {
			return (on+1)*setSize + len(without(set, nodes...))
		}
		return len(without(set, nodes...))
	}
	if len(open) > 0 {
		p.uncrowding = true
		if set := slices.MinFunc(open, func(a, b []base.NodeID) int { return cost(a) - cost(b) }); !p.anyBusy(without(set, nodes...)) {
			return p.moveTo(r, set, false), true
		}
	}
	p.waiting[key] = true
	return Move{}, false
}

// moveTo returns the move of a range to some nodes. Neighbours on the ring are led by the first of them, unless that should lead nothing.
func (p *planner) moveTo(r Range, nodes []base.NodeID, neighbours bool) Move {
	m := Move{Set: slices.Clone(nodes), Swaps: !neighbours || p.nodes[nodes[0]].Yields}
	if m.Swaps {
		slices.SortStableFunc(m.Set, func(a, b base.NodeID) int {
			return cmp.Or(trueFirst(!p.nodes[a].Yields, !p.nodes[b].Yields), trueFirst(a == r.Leader, b == r.Leader), p.byLevel(r, a, b))
		})
	}
	m.Leavers = p.leaversFor(r, m.Set)
	return m
}

// leaversFor returns the node that each newcomer of a set replaces: one of its own zone if it can, so that no step crowds a zone.
func (p *planner) leaversFor(r Range, set []base.NodeID) []base.NodeID {
	newcomers, leavers := without(set, r.nodes()...), without(r.nodes(), set...)
	for i, node := range newcomers[:min(len(newcomers), len(leavers))] {
		if j := slices.IndexFunc(leavers, func(leaver base.NodeID) bool { return p.zones.of(leaver) == p.zones.of(node) }); j >= 0 {
			leavers[i], leavers[j] = leavers[j], leavers[i]
		}
	}
	return leavers
}
