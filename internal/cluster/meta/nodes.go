package meta

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// MaxReplicas is how many replicas a range has once the cluster has that many nodes.
const MaxReplicas = 3

// Staying reports whether a node may be given replicas.
func (n Node) Staying() bool { return !n.Draining && !n.Lost }

// PartnerURL returns the URL at which partners reach a node.
func (n Node) PartnerURL() string { return cmp.Or(n.PublicURL, n.URL) }

var nodeRoleNames = []string{StorageNode: "storage", ExportNode: "export"}

func (r NodeRole) String() string { return nodeRoleNames[r] }

// ParseNodeRole is the inverse of [NodeRole.String].
func ParseNodeRole(name string) (NodeRole, error) {
	if i := slices.Index(nodeRoleNames, name); i >= 0 {
		return NodeRole(i), nil
	}
	return 0, base.Errorf(base.BadRequest, "a node's role is storage or export, not %q", name)
}

// Among returns a new list of the nodes that have the role.
func (r NodeRole) Among(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role != r })
}

// Exporters returns those of the live nodes to which partners are sent: the export nodes that
// are staying, or the storage nodes if there are none.
func Exporters(live []Node) []Node {
	if nodes := slices.DeleteFunc(ExportNode.Among(live), func(n Node) bool { return !n.Staying() }); len(nodes) > 0 {
		return nodes
	}
	return StorageNode.Among(live)
}

// staying counts the storage nodes that may be given replicas.
func (m *Machine) staying() int {
	count := 0
	for _, n := range StorageNode.Among(m.Catalog.Nodes) {
		if n.Staying() {
			count++
		}
	}
	return count
}

func (m *Machine) join(n Node) Result {
	m.changed()
	if known := find(m.Catalog.Nodes, func(o Node) bool { return o.Token == n.Token }); known != nil {
		if n.Moves >= known.Moves {
			known.Addr, known.Moves, known.URL, known.PublicURL = n.Addr, n.Moves, n.URL, n.PublicURL
			known.Zone = n.Zone
		}
		return Result{Node: known.ID}
	}
	// A new store at an old address means that the old store is gone. The leader has checked that the cluster can spare it.
	for i := range m.Catalog.Nodes {
		if old := &m.Catalog.Nodes[i]; old.Addr == n.Addr && !old.Lost {
			old.Lost, old.Presumed = true, m.Format >= presumedLossSince
		}
	}
	m.LastNode++
	n.ID = m.LastNode
	m.Catalog.Nodes = append(m.Catalog.Nodes, n)
	m.Catalog.Replicas = max(m.Catalog.Replicas, min(m.staying(), MaxReplicas))
	return Result{Node: n.ID, Created: true}
}

func (m *Machine) drain(id base.NodeID, isDown bool) Result {
	n := find(m.Catalog.Nodes, func(n Node) bool { return n.ID == id })
	switch {
	case n == nil:
		return failure(base.NotFound, "there is no node %d", id)
	case n.Role == StorageNode && n.Staying() && isDown && m.isThirdOfPair(id) && m.keepsLearnerWithout(id):
		m.Catalog.Replicas = m.staying() - 1
	case n.Role == StorageNode && n.Staying() && m.staying() <= m.Catalog.Replicas:
		return failure(base.InUse, "the cluster keeps %d replicas, so add a node before removing this one", m.Catalog.Replicas)
	}
	n.Draining = true
	m.hurryLoadsOn(id)
	m.changed()
	return Result{}
}

// isThirdOfPair reports whether a node only makes a cluster of two look like one of three, as a dead partner does beside its successor.
// Such a cluster still has a lone voter. The map may lack a promotion that has begun, so this is sure only of a node that is down.
func (m *Machine) isThirdOfPair(id base.NodeID) bool {
	votes := func(d base.Descriptor) bool { member, on := d.On(id); return on && !member.Learner }
	d := m.State.Descriptor
	return m.staying() == MaxReplicas && d.Voters() == 1 && !votes(d) &&
		!slices.ContainsFunc(m.Ranges, func(r Range) bool { return votes(r.Descriptor) })
}

func (m *Machine) keepsLearnerWithout(id base.NodeID) bool {
	return !m.Holds(id) || slices.ContainsFunc(m.State.Descriptor.Replicas, func(r base.Replica) bool { return r.Learner && r.ID.Node() != id })
}

// Holds reports whether any range that is not deserted is known to have a replica on a node, or a recovery needs a replica there.
func (m *Machine) Holds(id base.NodeID) bool {
	_, held := m.State.Descriptor.On(id)
	needs := func(r Recovery) bool { return !r.Done && slices.Contains(r.Needs(), id) }
	return held || slices.ContainsFunc(m.Catalog.Recoveries, needs) || slices.ContainsFunc(m.RangesOn(id), func(d base.Descriptor) bool { return !m.isDeserted(d) })
}

// RangesOn returns the tables' ranges that are known to have a replica on a node.
func (m *Machine) RangesOn(id base.NodeID) (found []base.Descriptor) {
	for _, r := range m.Ranges {
		if _, on := r.Descriptor.On(id); on {
			found = append(found, r.Descriptor)
		}
	}
	return found
}

// isDeserted reports whether a range's table is closing, is not pinned and has no pending deletion, and most of its voters have left or are leaving.
// If those are gone for good, no replica of it can ever be moved, and nothing will read one.
func (m *Machine) isDeserted(d base.Descriptor) bool {
	table := d.Span.Start.Table()
	stays := func(id base.NodeID) bool {
		return slices.ContainsFunc(m.Catalog.Nodes, func(n Node) bool { return n.ID == id && n.Staying() })
	}
	return m.Format >= closingRangesGoSince && find(m.Catalog.Closing, hasID(table)) != nil && !m.Catalog.IsPinned(table) && !m.Catalog.MayBeRead(table) && !d.HasQuorum(stays)
}

func (m *Machine) forget(id base.NodeID, keepOut bool) {
	if m.Holds(id) {
		return
	}
	if keepOut && m.WasRemoved(id) && !slices.Contains(m.Removed, id) {
		m.Removed = append(m.Removed, id)
	}
	if i := slices.IndexFunc(m.Catalog.Nodes, func(n Node) bool { return n.ID == id && !n.Staying() }); i >= 0 {
		if keepOut {
			m.Former = append(m.Former, m.Catalog.Nodes[i].Token)
		}
		m.Catalog.Nodes = slices.Delete(m.Catalog.Nodes, i, i+1)
	}
	m.changed()
}

// HasHad reports whether the store with a token is a member, or is known to have been one.
func (m *Machine) HasHad(token string) bool {
	return slices.Contains(m.Former, token) || slices.ContainsFunc(m.Catalog.Nodes, func(n Node) bool { return n.Token == token })
}

// WasRemoved reports whether an operator has removed a node, which may still be draining.
func (m *Machine) WasRemoved(id base.NodeID) bool {
	return slices.Contains(m.Removed, id) || slices.ContainsFunc(m.Catalog.Nodes, func(n Node) bool { return n.ID == id && n.Draining })
}

// HasStopped reports whether the node itself, or an operator, has said that it will never serve again.
func (n Node) HasStopped() bool { return n.Lost && !n.Presumed }

func (m *Machine) lose(id base.NodeID) {
	if n := find(m.Catalog.Nodes, func(n Node) bool { return n.ID == id }); n != nil {
		n.Lost = true
		m.endLostLoads()
		m.changed()
	}
}
