package placement

// The meta group takes part in every commit, and a very hot range in many. A busy machine delays them all, so in a large cluster each gets a leader
// that leads nothing else. It does so by outweighing all ranges together. See journal/dedicated-leaders.md.
const (
	// baseLoad is what leading an idle range counts for, in requests a second.
	baseLoad = 100
	// In a cluster of largeCluster nodes, the ranges that one gives up add under a tenth to the others' load.
	largeCluster = 12
	// A very hot range has hotShares times the mean node's load. One that cools a little still fills its node, so no others come back.
	hotShares = 1.25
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
	if s.nodes >= largeCluster && (r.isMeta() || float64(weight) > hotShares*float64(s.total)/float64(s.nodes)) {
		return weight + s.total
	}
	return weight
}
