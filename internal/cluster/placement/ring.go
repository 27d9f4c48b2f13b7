package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// ring arranges the nodes that are staying in a circle. A range belongs on a set, which is the node
// that leads it and that node's nearest neighbours. So a node's Raft traffic goes to two peers, or
// four if leaders have moved, and fits in few packets. A set is named by the position of its centre.
type ring struct {
	nodes    []base.NodeID
	position map[base.NodeID]int
}

func newRing(nodes []Node) ring {
	g := ring{position: map[base.NodeID]int{}}
	for _, n := range nodes {
		if !n.Leaving {
			g.position[n.ID], g.nodes = len(g.nodes), append(g.nodes, n.ID)
		}
	}
	return g
}

// member returns the ith node of a set: the centre, then the one after, the one before, and so on.
func (g ring) member(set, i int) base.NodeID {
	offset := (i + 1) / 2
	if i%2 == 0 {
		offset = len(g.nodes) - offset
	}
	return g.nodes[(set+offset)%len(g.nodes)]
}

// lacking returns how many nodes of a set have no replica of r.
func (g ring) lacking(set int, r Range) (count int) {
	for i := range r.Want {
		if _, present := r.Descriptor.On(g.member(set, i)); !present {
			count++
		}
	}
	return count
}

// setOf returns the set that a range is on, or is on its way to.
func (g ring) setOf(r Range) (int, bool) {
	if r.Moving != nil && r.Moving.Set != nil {
		set, ok := g.position[r.Moving.Set[0]]
		return set, ok
	}
	for _, member := range r.Descriptor.Replicas {
		if set, ok := g.position[member.ID.Node()]; ok && r.Want <= len(g.nodes) && g.lacking(set, r) == 0 {
			return set, true
		}
	}
	return 0, false
}

// sets counts the ranges on each set.
type sets struct {
	all     []int
	byTable map[base.TableID]*tableSets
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
	s.all[set] += by
	s.of(r).on[set] += by
}

// open reports whether a set's nodes may be given more.
func (p *planner) open(set int, r Range) bool {
	for i := range r.Want {
		if n := p.nodes[p.ring.member(set, i)]; !n.Up || n.Full {
			return false
		}
	}
	return true
}

// emptiestSet returns the open set that holds least of r's table, or -1
// if none is open. Ties go to the set that holds least of all tables.
func (p *planner) emptiestSet(r Range) int {
	table := p.sets.of(r)
	if table.emptiest == nil {
		best := -1
		for set := range p.ring.nodes {
			if p.open(set, r) && (best < 0 || cmp.Or(table.on[set]-table.on[best], p.sets.all[set]-p.sets.all[best]) < 0) {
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
	table, size := p.sets.of(r), len(p.ring.nodes)
	emptiest := p.emptiestSet(r)
	if emptiest < 0 {
		return 0, false
	}
	room := table.ranges / size // a set with fewer has room
	if from, ok := p.ring.setOf(r); ok {
		switch gap := table.on[from] - table.on[emptiest]; {
		case table.on[from] <= room:
			return 0, false
		case gap <= 1:
			return emptiest, gap == 1 && p.sets.all[from]-p.sets.all[emptiest] > 1
		}
	} else {
		for _, member := range r.Descriptor.Replicas {
			set := p.ring.position[member.ID.Node()]
			if p.ring.lacking(set, r) == 1 && table.on[set] <= room && p.open(set, r) {
				return set, true
			}
		}
	}
	// Steps of the golden ratio cover the ring evenly, and keep any few neighbours far apart.
	_, turn := math.Modf(float64(n) * math.Phi)
	for i := range size {
		if set := (int(turn*float64(size)) + i) % size; table.on[set] < room && p.open(set, r) {
			return set, true
		}
	}
	return emptiest, true
}

// spread moves the nth range to a better set, once that set's nodes have room for another arrival.
func (p *planner) spread(r Range, n int) (Move, bool) {
	if r.Want >= len(p.ring.nodes) {
		return Move{}, false
	}
	to, ok := p.destination(r, n)
	if !ok {
		return Move{}, false
	}
	m := Move{Range: r.Descriptor, Set: make([]base.NodeID, r.Want)}
	for i := range m.Set {
		m.Set[i] = p.ring.member(to, i)
	}
	return m, !slices.ContainsFunc(m.Steps(), func(s Step) bool { return s.Add != 0 && p.arrivals[s.Add] >= arrivalsPerNode })
}
