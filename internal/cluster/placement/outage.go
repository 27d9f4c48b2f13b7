package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Liveness says which nodes are up.
type Liveness struct {
	Up map[base.NodeID]bool
}

// Outage says what a range that cannot serve is waiting for.
type Outage struct {
	Absent []base.NodeID // its voters that are down, in order
}

// Serves reports whether a range has the voters that it needs.
func (l Liveness) Serves(d base.Descriptor) bool {
	return d.HasQuorum(func(node base.NodeID) bool { return l.Up[node] })
}

// Explain describes the outage of a range that cannot serve.
func (l Liveness) Explain(d base.Descriptor) (o Outage) {
	for _, member := range d.Replicas {
		if node := member.ID.Node(); !member.Learner && !l.Up[node] {
			o.Absent = append(o.Absent, node)
		}
	}
	slices.Sort(o.Absent)
	return o
}
