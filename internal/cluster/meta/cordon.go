package meta

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Cordon readies a node for maintenance: it should lead nothing, and its replicas are kept for it while it is down. It replaces any earlier one.
type Cordon struct {
	Node base.NodeID
	For  time.Duration // zero lifts it
}

// Yield is why a node should lead nothing, or empty if it may lead.
type Yield string

// The causes of a [Yield].
const (
	Cordoned Yield = "cordoned"
	Slow     Yield = "slow"
)

// Yield returns why the node should lead nothing, if it should not. The planner hands its ranges to others, whatever the cause.
func (n Node) Yield() Yield {
	switch {
	case n.IsCordoned():
		return Cordoned
	case n.Slow:
		return Slow
	}
	return ""
}

// Slowness sets [Node.Slow].
type Slowness struct {
	Node base.NodeID
	Slow bool
}

func (m *Machine) noteSlowness(s *Slowness) {
	if n := find(m.Catalog.Nodes, func(n Node) bool { return n.ID == s.Node }); n != nil && n.Slow != s.Slow {
		n.Slow = s.Slow
		if s.Slow {
			n.Slowdowns++
		}
		m.changed()
	}
}

// IsCordoned reports whether a [Cordon] holds.
func (n Node) IsCordoned() bool { return n.CordonedUntil != 0 }

func (m *Machine) cordon(c *Cordon) Result {
	n := find(m.Catalog.Nodes, func(n Node) bool { return n.ID == c.Node && !n.Lost })
	switch {
	case n == nil:
		return failure(base.NotFound, "there is no node %d", c.Node)
	case c.For == 0:
		n.CordonedUntil = 0
	case n.Draining:
		return failure(base.InUse, "node %d is being removed, so its replicas cannot be kept for it", c.Node)
	default:
		n.CordonedUntil = m.Now.Add(c.For)
	}
	m.changed()
	return Result{}
}

func (m *Machine) expireCordons() {
	for i := range m.Catalog.Nodes {
		if n := &m.Catalog.Nodes[i]; n.IsCordoned() && n.CordonedUntil <= m.Now {
			n.CordonedUntil = 0
			m.changed()
		}
	}
}

// IsSlow returns a member's [Node.Slow].
func (v *View) IsSlow(id base.NodeID) bool {
	n := v.Node(id)
	return n != nil && n.Slow
}
