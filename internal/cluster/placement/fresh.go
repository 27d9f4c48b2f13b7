package placement

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// First returns the nodes for a new table's range, or nil if too few are up. The first of them should lead.
func First(nodes []Node, ranges []Range, want int) []base.NodeID {
	return newPlanner(Sets{}, Liveness{}, nodes, ranges).emptiest(newTally(nil), want)
}

// Fresh is [First] for one more part of a load. It keeps the table even as it goes, so that the parts need not move afterwards.
func Fresh(sets Sets, nodes []Node, ranges []Range, table base.TableID, want int) []base.NodeID {
	p := newPlanner(sets, Liveness{}, nodes, ranges)
	t := cmp.Or(p.tables[table], newTally(p.all.fractions))
	open := slices.DeleteFunc(slices.Clone(sets.all), func(set []base.NodeID) bool {
		return len(set) != want || slices.ContainsFunc(set, func(node base.NodeID) bool { return !p.nodes[node].takes() })
	})
	if len(open) == 0 {
		return slices.SortedStableFunc(slices.Values(p.emptiest(t, want)), p.byFitnessToLead)
	}
	surplus := func(set []base.NodeID) (sum float64) {
		for _, node := range set {
			sum += t.surplus(node)
		}
		return sum
	}
	best := slices.MinFunc(open, func(a, b []base.NodeID) int {
		return cmp.Or(cmp.Compare(surplus(a), surplus(b)), t.on[trioOf(a)]-t.on[trioOf(b)], p.all.on[trioOf(a)]-p.all.on[trioOf(b)])
	})
	return slices.SortedStableFunc(slices.Values(best), p.byFitnessToLead)
}

func (p *planner) byFitnessToLead(a, b base.NodeID) int {
	x, y := p.nodes[a], p.nodes[b]
	return cmp.Or(trueFirst(x.Up, y.Up), trueFirst(x.takesForBalance(), y.takesForBalance()), cmp.Compare(p.led[a], p.led[b]))
}

// emptiest chooses nodes one by one. Those that are leaving make up the number, since one may yet return, and a group of two would need both.
func (p *planner) emptiest(t *tally, want int) (chosen []base.NodeID) {
	nodes := slices.SortedStableFunc(slices.Values(p.order), func(a, b Node) int {
		return cmp.Or(trueFirst(!a.Leaving, !b.Leaving), trueFirst(a.Up, b.Up), trueFirst(!a.Full, !b.Full), t.held[a.ID]-t.held[b.ID], p.replicas(a.ID)-p.replicas(b.ID))
	})
	up := 0
	for _, n := range nodes {
		if len(chosen) == want || !p.zones.admit(n.ID, chosen, want) {
			continue
		}
		chosen = append(chosen, n.ID)
		if n.Up {
			up++
		}
	}
	if up <= want/2 || !nodes[0].Up {
		return nil
	}
	return chosen
}

// FreshObservers returns the export nodes that should observe one more range of a table.
func FreshObservers(export Exporters, ranges []Range, table base.TableID) base.Observers {
	return newObserverPlanner(export, ranges).choose(Range{Descriptor: base.Descriptor{Span: base.TableSpan(table)}}, 0, false)
}
