package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A range's first observer does the work that only one node should do, so each table's first observers are shared out evenly.
// The second takes over when that fails. So the second observers of one node's ranges are shared out over the nodes of the other zones.

const (
	// observerMoves bounds the changes of observers in one plan. Each is only an entry in its range's log.
	observerMoves = 64
	// An export node may have 1/observerSlack more of a table than another, so that most splits move nothing.
	observerSlack = 8
)

// Exporters is what the planner knows of the export nodes.
type Exporters struct {
	Nodes []Node
	// Held has the observers that each node last said it had.
	Held map[base.NodeID]int
	// Seconds says that a range should have a second observer, where there is a node for it.
	Seconds bool
}

// PlanObservers returns the moves that give each range its observers, and that share each table
// evenly between the export nodes. It leaves alone the ranges that are moving, or are about to make one of some moves.
// The ranges of a table should be in key order.
func PlanObservers(storage []Node, export Exporters, ranges []Range, starting []Move) (moves []Move) {
	p := newObserverPlanner(export, ranges)
	up, taken := map[base.NodeID]bool{}, map[base.RangeID]bool{base.MetaRange: true}
	for _, n := range storage {
		up[n.ID] = n.Up
	}
	for _, m := range starting {
		taken[m.Range.ID] = true
	}
	// Partners read a table in key order, so neighbouring ranges go to the nodes in turn, as far as that evens them out.
	// The zones take turns too, so that a lost zone has no long run of them.
	for _, inTurn := range []bool{true, false} {
		for n, r := range scattered(ranges) {
			d := r.Descriptor
			if r.Moving != nil || taken[d.ID] || !up[r.Leader] {
				continue
			}
			to := p.choose(r, n, inTurn)
			if to == d.Observers() {
				continue
			}
			if len(moves) == observerMoves {
				return moves
			}
			p.adjust(r, d.Observers(), -1)
			p.adjust(r, to, +1)
			taken[d.ID], moves = true, append(moves, Move{Range: d, Observers: new(to)})
		}
	}
	return moves
}

// share names the part of one table that is on one node.
type share struct {
	table base.TableID
	node  base.NodeID
}

func (r Range) on(node base.NodeID) share { return share{r.table(), node} }

// pairing names the part of one table that has the same two observers.
type pairing struct {
	table     base.TableID
	observers base.Observers
}

// observerCounts counts observers by node, and by node and table.
type observerCounts struct {
	totals map[base.NodeID]int
	shares map[share]int
}

func newObserverCounts() observerCounts {
	return observerCounts{map[base.NodeID]int{}, map[share]int{}}
}

func (c observerCounts) adjust(r Range, node base.NodeID, by int) {
	c.totals[node] += by
	c.shares[r.on(node)] += by
}

// compare puts first the node with less of a range's table, and then the one with less in all.
func (c observerCounts) compare(r Range, a, b base.NodeID) int {
	return cmp.Or(cmp.Compare(c.shares[r.on(a)], c.shares[r.on(b)]), cmp.Compare(c.totals[a], c.totals[b]))
}

// observerPlanner counts the observers that each export node will have once the moves under way are done.
type observerPlanner struct {
	seconds     bool
	staying     map[base.NodeID]Node
	takers      []base.NodeID
	partners    map[base.NodeID][]base.NodeID // see partnersOf
	seeded      map[base.NodeID]bool          // the node is up, and has all of its observers
	firsts, all observerCounts
	pairings    map[pairing]int
	tables      map[base.TableID]int // ranges
}

func newObserverPlanner(export Exporters, ranges []Range) *observerPlanner {
	p := &observerPlanner{
		seconds: export.Seconds, staying: map[base.NodeID]Node{}, partners: map[base.NodeID][]base.NodeID{}, seeded: map[base.NodeID]bool{},
		firsts: newObserverCounts(), all: newObserverCounts(), pairings: map[pairing]int{}, tables: map[base.TableID]int{},
	}
	for _, r := range ranges {
		observers := r.Descriptor.Observers()
		if r.Moving != nil && r.Moving.Observers != nil {
			observers = *r.Moving.Observers
		}
		p.adjust(r, observers, +1)
		p.tables[r.table()]++
	}
	for _, n := range base.InTurns(export.Nodes, func(n Node) string { return n.Zone }) {
		if !n.Leaving {
			p.staying[n.ID] = n
		}
		if n.takes() {
			p.takers = append(p.takers, n.ID)
		}
		p.seeded[n.ID] = n.Up && export.Held[n.ID] >= p.all.totals[n.ID]
	}
	for id := range p.staying {
		p.partners[id] = p.partnersOf(id)
	}
	return p
}

// partnersOf returns the nodes that may become the second observer beside a first: those of other zones, or else the others of its own.
func (p *observerPlanner) partnersOf(first base.NodeID) []base.NodeID {
	others := slices.DeleteFunc(slices.Clone(p.takers), func(id base.NodeID) bool { return id == first })
	if apart := slices.DeleteFunc(slices.Clone(others), func(id base.NodeID) bool { return !p.apart(first, id) }); len(apart) > 0 {
		return apart
	}
	return others
}

// apart reports whether two nodes are in different zones.
func (p *observerPlanner) apart(a, b base.NodeID) bool { return p.staying[a].Zone != p.staying[b].Zone }

func (p *observerPlanner) stays(node base.NodeID) bool { return p.staying[node].ID != 0 }

func (p *observerPlanner) adjust(r Range, o base.Observers, by int) {
	p.firsts.adjust(r, o.First, by)
	p.all.adjust(r, o.First, by)
	p.all.adjust(r, o.Second, by)
	p.pairings[pairing{r.table(), o}] += by
}

// choose returns the nodes that should observe the nth range. With inTurn,
// the only new first observer that it considers is the one whose turn it is.
func (p *observerPlanner) choose(r Range, n int, inTurn bool) base.Observers {
	now := r.Descriptor.Observers()
	if kept := p.kept(now); kept.First == 0 {
		first := p.chooseFirst(r, n, inTurn)
		if !p.stays(first) {
			return base.Observers{First: first}
		}
		return p.completed(r, base.Observers{First: first})
	} else if kept != now {
		return p.completed(r, kept)
	}
	if first := p.chooseFirst(r, n, inTurn); first != now.First {
		if next := p.ledBy(first, now); p.leavesACopy(now, next) {
			return next
		}
	}
	if inTurn || !p.seconds {
		return now
	}
	if next := (base.Observers{First: now.First, Second: p.chooseSecond(r, now)}); p.leavesACopy(now, next) {
		return next
	}
	return now
}

// kept returns those of a range's observers that may stay. The second takes the place of a first that may not, since it has the rows.
func (p *observerPlanner) kept(o base.Observers) base.Observers {
	if !p.stays(o.Second) {
		o.Second = 0
	}
	if !p.stays(o.First) {
		o = base.Observers{First: o.Second}
	}
	if !p.seconds {
		o.Second = 0
	}
	return o
}

// completed adds a second observer, if one is wanted and missing.
func (p *observerPlanner) completed(r Range, o base.Observers) base.Observers {
	if p.seconds && o.Second == 0 {
		o.Second = p.chooseSecond(r, o)
	}
	return o
}

// ledBy returns a range's observers once another node is the first. One of the old ones is the second, so only one seed is needed.
func (p *observerPlanner) ledBy(first base.NodeID, o base.Observers) base.Observers {
	switch {
	case !p.seconds:
		return base.Observers{First: first}
	case o.Second == 0 || o.Second == first || !p.apart(first, o.Second) && p.apart(first, o.First):
		return base.Observers{First: first, Second: o.First}
	}
	return base.Observers{First: first, Second: o.Second}
}

// leavesACopy reports whether a move that could wait may be made now. If it drops one of two observers, the other must be known to have the rows.
func (p *observerPlanner) leavesACopy(now, next base.Observers) bool {
	covers := func(node base.NodeID) bool { return next.Has(node) && p.seeded[node] }
	return now.Second == 0 || next.Has(now.First) && next.Has(now.Second) || covers(now.First) || covers(now.Second)
}

func (p *observerPlanner) chooseFirst(r Range, n int, inTurn bool) base.NodeID {
	from, c := r.Descriptor.Observer, p.firsts
	if len(p.takers) == 0 {
		return p.staying[from].ID
	}
	fair, to := p.tables[r.table()]/len(p.takers), p.takers[n%len(p.takers)]
	if !inTurn {
		to = slices.MinFunc(p.takers, func(a, b base.NodeID) int { return c.compare(r, a, b) })
	}
	gap := c.shares[r.on(from)] - c.shares[r.on(to)]
	switch {
	case inTurn && c.shares[r.on(to)] >= fair:
		return from
	case !p.stays(from):
		return to
	case c.shares[r.on(from)] > fair && gap > 1+fair/observerSlack:
		return to
	case fair == 0 && gap == 1 && clearlyMore(c.totals[from], c.totals[to]): // a table too small to share out
		return to
	}
	return from
}

// chooseSecond evens out the first observer's pairings, then the table's shares, and then the totals. No move spoils an earlier of those, so the moves end.
func (p *observerPlanner) chooseSecond(r Range, o base.Observers) base.NodeID {
	from, c := o.Second, p.all
	if len(p.partners[o.First]) == 0 {
		return from
	}
	paired := func(second base.NodeID) int {
		return p.pairings[pairing{r.table(), base.Observers{First: o.First, Second: second}}]
	}
	to := slices.MinFunc(p.partners[o.First], func(a, b base.NodeID) int { return cmp.Or(cmp.Compare(paired(a), paired(b)), c.compare(r, a, b)) })
	has, would := c.shares[r.on(from)], c.shares[r.on(to)]
	switch wasApart, isApart := p.apart(o.First, from), p.apart(o.First, to); {
	case from == 0 || isApart && !wasApart:
		return to
	case wasApart && !isApart || paired(from) <= paired(to):
		return from
	case clearlyMore(paired(from), paired(to)) || clearlyMore(has, would) || has > would && would == 0 && clearlyMore(c.totals[from], c.totals[to]):
		return to
	}
	return from
}

// clearlyMore reports whether one count is so far above another that a move should narrow the gap.
func clearlyMore(a, b int) bool { return a-b > 1+b/observerSlack }
