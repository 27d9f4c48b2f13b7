package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// slack is how far a node may be from its share before any replica moves for balance. It is rounded outwards to whole replicas.
const slack = 1.0 / 20

// fractions returns the part of all ranges that each staying node should hold. That is the same for all, but where a zone would hold too much.
func (z zones) fractions(nodes []Node) map[base.NodeID]float64 {
	members, left := map[zone][]base.NodeID{}, 0
	for _, n := range nodes {
		if !n.Leaving {
			members[z.of(n.ID)] = append(members[z.of(n.ID)], n.ID)
			left++
		}
	}
	fractions, replicas := map[base.NodeID]float64{}, float64(setSize)
	for _, zone := range slices.SortedFunc(maps.Values(members), func(a, b []base.NodeID) int { return len(b) - len(a) }) {
		fraction := min(replicas/float64(left), float64(z.limit(setSize))/float64(len(zone)), 1)
		for _, node := range zone {
			fractions[node], replicas, left = fraction, replicas-fraction, left-1
		}
	}
	return fractions
}

// tally counts the replicas that each node has of one table, or of all tables.
type tally struct {
	fractions map[base.NodeID]float64
	ranges    int
	held      map[base.NodeID]int
	on        map[trio]int
	movable   map[trio][]int // the places of the ranges that may move for balance, in the order in which they should
}

func newTally(fractions map[base.NodeID]float64) *tally {
	return &tally{fractions: fractions, held: map[base.NodeID]int{}, on: map[trio]int{}}
}

// count adds a range that is on some nodes, or takes it away.
func (t *tally) count(nodes []base.NodeID, by int) {
	t.ranges += by
	if len(nodes) == setSize {
		t.on[trioOf(nodes)] += by
	}
	for _, node := range nodes {
		t.held[node] += by
	}
}

func (t *tally) share(node base.NodeID) float64 {
	const precision = 1 << 20 // so that equal shares are equal
	return math.Round(t.fractions[node]*float64(t.ranges)*precision) / precision
}

// surplus returns how much more than its share a node has.
func (t *tally) surplus(node base.NodeID) float64 { return float64(t.held[node]) - t.share(node) }

// room returns how many more replicas a node may hold. It is negative if the node has too many.
func (t *tally) room(node base.NodeID) int {
	return int(math.Ceil(t.share(node)*(1+slack))) - t.held[node]
}

// spare returns how many replicas a node may lose. It is negative if the node has too few.
func (t *tally) spare(node base.NodeID) int {
	return t.held[node] - int(t.share(node)*(1-slack))
}

func (t *tally) isUneven(node base.NodeID) bool { return t.room(node) < 0 || t.spare(node) < 0 }

// pair is two nodes, the lower first.
type pair [2]base.NodeID

// peers counts what each two nodes have in common.
type peers map[pair]int

func (p peers) count(nodes []base.NodeID, by int) {
	for i, a := range nodes {
		for _, b := range nodes[:i] {
			p[pair{min(a, b), max(a, b)}] += by
		}
	}
}

// strangers returns how many of some others have nothing in common with a node.
func (p peers) strangers(node base.NodeID, others []base.NodeID) (count int) {
	for _, other := range others {
		if other != node && p[pair{min(node, other), max(node, other)}] == 0 {
			count++
		}
	}
	return count
}

// trueFirst orders two flags.
func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
