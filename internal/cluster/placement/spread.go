package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// sets counts the ranges on each set, which it names by its place in the list.
type sets struct {
	Sets
	index   map[trio]int
	with    map[base.NodeID][]int
	ranges  []int
	byTable map[base.TableID]*tableSets
}

func newSets(list Sets) sets {
	s := sets{Sets: list, index: map[trio]int{}, with: map[base.NodeID][]int{}, ranges: make([]int, len(list.all)), byTable: map[base.TableID]*tableSets{}}
	for i, set := range list.all {
		s.index[trioOf(set)] = i
		for _, node := range set {
			s.with[node] = append(s.with[node], i)
		}
	}
	return s
}

// lacking returns how many nodes of a set have no replica of r.
func (s *sets) lacking(set int, r Range) (count int) {
	for _, node := range s.all[set] {
		if _, present := r.Descriptor.On(node); !present {
			count++
		}
	}
	return count
}

// setOf returns the set that a range is on, or is on its way to.
func (s *sets) setOf(r Range) (int, bool) {
	if r.Moving != nil && r.Moving.Set != nil {
		set, ok := s.index[trioOf(r.Moving.Set)]
		return set, ok
	}
	for _, member := range r.Descriptor.Replicas {
		for _, set := range s.with[member.ID.Node()] {
			if s.lacking(set, r) == 0 {
				return set, true
			}
		}
	}
	return 0, false
}

type tableSets struct {
	ranges   int // on a set or not
	on       map[int]int
	emptiest *int // of the open sets; nil if that must be worked out again
}

func (s *sets) of(r Range) *tableSets {
	table := r.on(0).table
	if s.byTable[table] == nil {
		s.byTable[table] = &tableSets{on: map[int]int{}}
	}
	return s.byTable[table]
}

func (s *sets) adjust(r Range, set, by int) {
	s.ranges[set] += by
	s.of(r).on[set] += by
}

// open reports whether a set's nodes may be given more.
func (p *planner) open(set int) bool {
	return !slices.ContainsFunc(p.sets.all[set], func(node base.NodeID) bool { return !p.nodes[node].takes() || p.nodes[node].Yields })
}

// emptiestSet returns the open set that holds least of r's table, or -1
// if none is open. Ties go to the set that holds least of all tables.
func (p *planner) emptiestSet(r Range) int {
	table := p.sets.of(r)
	if table.emptiest == nil {
		best := -1
		for set := range p.sets.all {
			if p.open(set) && (best < 0 || cmp.Or(table.on[set]-table.on[best], p.sets.ranges[set]-p.sets.ranges[best]) < 0) {
				best = set
			}
		}
		table.emptiest = &best
	}
	return *table.emptiest
}

// destination returns the set that the nth range should move to. A range moves if it is on
// no set, or if the move would spread its table more evenly, or failing that all tables.
func (p *planner) destination(r Range, n int) (int, bool) {
	table, size := p.sets.of(r), len(p.sets.all)
	emptiest := p.emptiestSet(r)
	if emptiest < 0 {
		return 0, false
	}
	room := table.ranges / size // a set with fewer has room
	if from, ok := p.sets.setOf(r); ok {
		switch gap := table.on[from] - table.on[emptiest]; {
		case table.on[from] <= room:
			return 0, false
		case gap <= 1:
			return emptiest, gap == 1 && p.sets.ranges[from]-p.sets.ranges[emptiest] > 1
		}
	} else {
		for _, member := range r.Descriptor.Replicas {
			for _, set := range p.sets.with[member.ID.Node()] {
				if p.sets.lacking(set, r) == 1 && table.on[set] <= room && p.open(set) {
					return set, true
				}
			}
		}
	}
	// Steps of the golden ratio cover the sets evenly, and keep any few neighbours far apart.
	_, turn := math.Modf(float64(n) * math.Phi)
	for i := range size {
		if set := (int(turn*float64(size)) + i) % size; table.on[set] < room && p.open(set) {
			return set, true
		}
	}
	return emptiest, true
}

// spread moves the nth range to a better set, once that set's nodes have room for another arrival.
func (p *planner) spread(r Range, n int) (Move, bool) {
	if r.Want != setSize {
		return Move{}, false
	}
	to, ok := p.destination(r, n)
	if !ok {
		return Move{}, false
	}
	m := Move{Range: r.Descriptor, Set: slices.Clone(p.sets.all[to])}
	if m.Swaps = !p.sets.ring; m.Swaps {
		slices.SortStableFunc(m.Set, func(a, b base.NodeID) int { return cmp.Compare(p.led[a], p.led[b]) })
	}
	m.Leavers = p.leaversFor(r, m.Set)
	return m, !slices.ContainsFunc(m.Steps(), func(s Step) bool { return s.Add != 0 && p.arrivals[s.Add] >= arrivalsPerNode })
}

// leaversFor returns the node that each newcomer of a set replaces: one of its own zone if it can, so that no step crowds a zone.
func (p *planner) leaversFor(r Range, set []base.NodeID) []base.NodeID {
	nodes := r.nodes()
	newcomers := slices.DeleteFunc(slices.Clone(set), func(node base.NodeID) bool { return slices.Contains(nodes, node) })
	leavers := slices.DeleteFunc(nodes, func(node base.NodeID) bool { return slices.Contains(set, node) })
	for i, node := range newcomers[:min(len(newcomers), len(leavers))] {
		if j := slices.IndexFunc(leavers, func(leaver base.NodeID) bool { return p.zones.of(leaver) == p.zones.of(node) }); j >= 0 {
			leavers[i], leavers[j] = leavers[j], leavers[i]
		}
	}
	return leavers
}
