package placement

// The meta group takes part in every commit, and a very hot range in many. A busy machine delays them all, so in a large cluster each gets a leader
// that leads nothing else. A very hot range does so by outweighing all ranges together. The meta group only outweighs a usual
// share, so its leader stands in for a node that would otherwise lead far more than that. See journal/dedicated-leaders.md.
const (
	// baseLoad is what leading an idle range counts for, in requests a second.
	baseLoad = 100
	// In a cluster of largeCluster nodes, the ranges that one gives up add under a tenth to the others' load.
	largeCluster = 12
	// A very hot range has hotShares times the mean node's load. One that cools a little still fills its node, so no others come back.
	hotShares = 1.25
	// The meta group weighs metaShares times what each other node leads while all are well.
	metaShares = 1.2
)

// scale weighs what it costs to lead a range.
type scale struct {
	nodes int
	total int64
}

func newScale(nodes []Node, ranges []Range) (s scale) {
	for _, n := range nodes {
		if !n.Leaving {
			s.nodes++
		}
	}
	for _, r := range ranges {
		s.total += baseLoad + r.Load
	}
	return s
}

func (s scale) weigh(r Range) int64 {
	weight := baseLoad + r.Load
	switch {
	case s.isLarge() && r.isMeta():
		return s.metaWeight()
	case s.isLarge() && float64(weight) > hotShares*float64(s.total)/float64(s.nodes):
		return weight + s.total
	}
	return weight
}

func (s scale) isLarge() bool { return s.nodes >= largeCluster }

// metaWeight is for a large cluster.
func (s scale) metaWeight() int64 { return int64(metaShares * float64(s.total) / float64(s.nodes-1)) }
