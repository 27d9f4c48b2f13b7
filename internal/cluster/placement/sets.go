package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	setSize = 3
	// setsPerNode is how many sets a node is in, on average, where there are zones. With three, a zone
	// that has one node fewer than the others would give one of its nodes a third more than the rest.
	setsPerNode = 4
	// From wideCluster nodes on, each has at least leastPeers, since a dead node can be rebuilt only from those. The ring gives it four.
	wideCluster, leastPeers = 20, 8
)

// Sets lists the trios of nodes on which ranges belong. Each node is in only a few, so that its Raft traffic goes to few peers, and fits in few packets.
type Sets struct {
	all [][]base.NodeID
	// ring says that the sets are the neighbours on a ring. The first of each is then in the middle, and should lead.
	ring bool
	from []candidate // the nodes for which they were arranged
}

// candidate is all that the sets depend on in a node.
type candidate struct {
	id               base.NodeID
	zone             string
	leaving, removed bool
}

// Arrange returns the sets for some nodes, which should keep their order. It changes as few of the earlier sets as it can.
// If there are none, it starts from those that the ranges are on, so a new meta leader moves nothing.
func (s Sets) Arrange(nodes []Node, ranges []Range) Sets {
	var candidates []candidate
	var staying []base.NodeID
	for _, n := range nodes {
		candidates = append(candidates, candidate{n.ID, n.Zone, n.Leaving, n.Removed})
		if !n.Leaving {
			staying = append(staying, n.ID)
		}
	}
	z := newZones(nodes)
	switch {
	case slices.Equal(candidates, s.from):
		return s
	case len(staying) <= setSize:
		return Sets{from: candidates}
	case !z.matter() && len(staying) < wideCluster:
		return Sets{all: ringOf(staying), ring: true, from: candidates}
	case s.ring || s.all == nil:
		s.all = setsInUse(ranges)
	}
	a := arranger{zones: z, nodes: staying, uses: map[base.NodeID]int{}, has: map[trio]bool{}, peers: peers{}}
	return Sets{all: a.arrange(s.all), from: candidates}
}

// ringOf returns each node with the one after it and the one before it.
func ringOf(nodes []base.NodeID) (sets [][]base.NodeID) {
	for i, node := range nodes {
		sets = append(sets, []base.NodeID{node, nodes[(i+1)%len(nodes)], nodes[(i+len(nodes)-1)%len(nodes)]})
	}
	return sets
}

// trio is a set in sorted order.
type trio [setSize]base.NodeID

func trioOf(set []base.NodeID) trio {
	t := trio(set)
	slices.Sort(t[:])
	return t
}

// setsInUse returns the sets that ranges are on, the most used first.
func setsInUse(ranges []Range) (sets [][]base.NodeID) {
	counts := map[trio]int{}
	for _, r := range ranges {
		if nodes := r.nodes(); len(nodes) == setSize && !r.isMeta() {
			counts[trioOf(nodes)]++
		}
	}
	for _, t := range slices.SortedFunc(maps.Keys(counts), func(a, b trio) int { return cmp.Or(counts[b]-counts[a], slices.Compare(a[:], b[:])) }) {
		sets = append(sets, t[:])
	}
	return sets
}

// arranger makes sets that are all different and spread over the zones, and that use each zone's nodes evenly.
type arranger struct {
	zones zones
	nodes []base.NodeID
	sets  [][]base.NodeID
	has   map[trio]bool
	uses  map[base.NodeID]int
	peers peers
	apart bool // for now, no two nodes may come to share a second set
}

// arrange keeps the sound sets among some earlier ones, mends the others, and adds what is still lacking.
func (a *arranger) arrange(earlier [][]base.NodeID) [][]base.NodeID {
	want := len(a.nodes) * setsPerNode / setSize
	var parts [][]base.NodeID
	for _, set := range earlier {
		var part []base.NodeID
		for _, node := range set {
			if slices.Contains(a.nodes, node) && a.fits(node, part) {
				part = append(part, node)
			}
		}
		parts = append(parts, part)
	}
	slices.SortStableFunc(parts, func(p, q []base.NodeID) int { return len(q) - len(p) })
	for _, part := range parts {
		if len(a.sets) < want {
			a.complete(part)
		}
	}
	wide := len(a.nodes) >= wideCluster
	for a.apart = true; wide && slices.ContainsFunc(a.leastUsedFirst(), a.widen); {
		continue
	}
	for a.apart = false; len(a.sets) < want && a.complete(nil); {
		continue
	}
	for a.apart = wide; a.evenOut(); {
		continue
	}
	return a.sets
}

// widen adds a set for a node that has too few peers, and reports whether it did.
func (a *arranger) widen(node base.NodeID) bool {
	return len(a.nodes)-1-a.peers.strangers(node, a.nodes) < leastPeers && a.complete([]base.NodeID{node})
}

func (a *arranger) fits(node base.NodeID, part []base.NodeID) bool {
	return !slices.Contains(part, node) && a.zones.admit(node, part, setSize) && (!a.apart || a.peers.strangers(node, part) == len(part))
}

func (a *arranger) leastUsedFirst() []base.NodeID {
	return slices.SortedStableFunc(slices.Values(a.nodes), func(x, y base.NodeID) int { return a.uses[x] - a.uses[y] })
}

func (a *arranger) count(set []base.NodeID, by int) {
	a.has[trioOf(set)] = by > 0
	a.peers.count(set, by)
	for _, node := range set {
		a.uses[node] += by
	}
}

// complete adds a new set that has some nodes, and otherwise the least used. It reports whether there is one.
func (a *arranger) complete(part []base.NodeID) bool {
	if len(part) < setSize {
		return slices.ContainsFunc(a.leastUsedFirst(), func(node base.NodeID) bool {
			return a.fits(node, part) && a.complete(append(slices.Clone(part), node))
		})
	}
	if a.has[trioOf(part)] {
		return false
	}
	a.count(part, +1)
	a.sets = append(a.sets, part)
	return true
}

// evenOut gives one of the places of a much used node to one that is used clearly less, and reports whether it could.
func (a *arranger) evenOut() bool {
	order := a.leastUsedFirst()
	for _, from := range slices.Backward(order) {
		for _, to := range order {
			if a.uses[from]-a.uses[to] < 2 {
				break
			}
			if a.replace(from, to) {
				return true
			}
		}
	}
	return false
}

func (a *arranger) replace(from, to base.NodeID) bool {
	for i, set := range a.sets {
		if !slices.Contains(set, from) {
			continue
		}
		if changed := append(without(set, from), to); a.fits(to, changed[:setSize-1]) && !a.has[trioOf(changed)] {
			a.count(set, -1)
			a.count(changed, +1)
			a.sets[i] = changed
			return true
		}
	}
	return false
}

// without returns a copy of some nodes that lacks some others.
func without(nodes []base.NodeID, others ...base.NodeID) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return slices.Contains(others, node) })
}
