package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// observerMoves bounds the changes of observer in one plan. Each is only an entry in its range's log.
	observerMoves = 64
	// An export node may have 1/observerSlack more of a table than another, so that most splits move nothing.
	observerSlack = 8
)

// PlanObservers returns the moves that give each range an observer on an export node, and that share each table
// evenly between those nodes. It leaves alone the ranges that are moving, or are about to make one of some moves.
// The ranges of a table should be in key order.
func PlanObservers(storage, export []Node, ranges []Range, starting []Move) (moves []Move) {
	p := newObserverPlanner(export, ranges)
	up, taken := map[base.NodeID]bool{}, map[base.RangeID]bool{base.MetaRange: true}
	for _, n := range storage {
		up[n.ID] = n.Up
	}
	for _, m := range starting {
		taken[m.Range.ID] = true
	}
	// Partners read a table in key order, so neighbouring ranges go to the nodes in turn, as far as that evens them out.
	// The zones take turns too, so that the other observers have work while voters stand in for those of a lost zone.
	for _, inTurn := range []bool{true, false} {
		for n, r := range scattered(ranges) {
			d := r.Descriptor
			if r.Moving != nil || taken[d.ID] || !up[r.Leader] {
				continue
			}
			to := p.choose(r, n, inTurn)
			if to == d.Observer {
				continue
			}
			if len(moves) == observerMoves {
				return moves
			}
			p.adjust(r, d.Observer, -1)
			p.adjust(r, to, +1)
			taken[d.ID], moves = true, append(moves, Move{Range: d, Observer: &to})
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

// observerPlanner counts the observers that each export node will have once the moves under way are done.
type observerPlanner struct {
	staying map[base.NodeID]bool
	takers  []base.NodeID
	totals  map[base.NodeID]int
	shares  map[share]int
	tables  map[base.TableID]int // ranges
}

func newObserverPlanner(export []Node, ranges []Range) *observerPlanner {
	p := &observerPlanner{staying: map[base.NodeID]bool{}, totals: map[base.NodeID]int{}, shares: map[share]int{}, tables: map[base.TableID]int{}}
	for _, n := range base.InTurns(export, func(n Node) string { return n.Zone }) {
		if p.staying[n.ID] = !n.Leaving; n.takes() {
			p.takers = append(p.takers, n.ID)
		}
	}
	for _, r := range ranges {
		observer := r.Descriptor.Observer
		if r.Moving != nil && r.Moving.Observer != nil {
			observer = *r.Moving.Observer
		}
		p.adjust(r, observer, +1)
		p.tables[r.table()]++
	}
	return p
}

func (p *observerPlanner) adjust(r Range, node base.NodeID, by int) {
	p.totals[node] += by
	p.shares[r.on(node)] += by
}

// choose returns the node that should observe the nth range. With inTurn,
// the only new node that it considers is the one whose turn it is.
func (p *observerPlanner) choose(r Range, n int, inTurn bool) base.NodeID {
	from := r.Descriptor.Observer
	if len(p.takers) == 0 {
		if p.staying[from] {
			return from
		}
		return 0
	}
	fair, to := p.tables[r.table()]/len(p.takers), p.takers[n%len(p.takers)]
	if !inTurn {
		to = slices.MinFunc(p.takers, func(a, b base.NodeID) int {
			return cmp.Or(cmp.Compare(p.shares[r.on(a)], p.shares[r.on(b)]), cmp.Compare(p.totals[a], p.totals[b]))
		})
	}
	gap := p.shares[r.on(from)] - p.shares[r.on(to)]
	switch {
	case inTurn && p.shares[r.on(to)] >= fair:
		return from
	case !p.staying[from]:
		return to
	case p.shares[r.on(from)] > fair && gap > 1+fair/observerSlack:
		return to
	case fair == 0 && gap == 1 && p.totals[from]-p.totals[to] > 1+p.totals[to]/observerSlack: // a table too small to share out
		return to
	}
	return from
}
