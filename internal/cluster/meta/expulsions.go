package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Expel rules that one voter of a pair will never count again, unless the other has been expelled first.
type Expel struct {
	Out      base.Expulsion
	Survivor base.ReplicaID
}

func (m *Machine) expel(rulings []Expel) {
	expelled := m.Catalog.ExpelledSet()
	for _, r := range rulings {
		if !expelled[r.Out] && !expelled[base.Expulsion{Range: r.Out.Range, Replica: r.Survivor}] {
			m.Catalog.Expelled, expelled[r.Out] = append(m.Catalog.Expelled, r.Out), true
		}
	}
	m.changed()
}

// ExpelledSet returns a new set of the replicas that have been expelled.
func (c *Catalog) ExpelledSet() map[base.Expulsion]bool {
	set := make(map[base.Expulsion]bool, len(c.Expelled))
	for _, e := range c.Expelled {
		set[e] = true
	}
	return set
}

// SpentExpulsions returns the rulings that can be forgotten: the map no longer has the replica, and its node has deleted it or is no member.
func (m *Machine) SpentExpulsions(deleted map[base.Expulsion]bool) []base.Expulsion {
	spent := map[base.Expulsion]bool{}
	for _, e := range m.Catalog.Expelled {
		if deleted[e] || !slices.ContainsFunc(m.Catalog.Nodes, func(n Node) bool { return n.ID == e.Replica.Node() }) {
			spent[e] = true
		}
	}
	if len(spent) == 0 {
		return nil
	}
	for _, r := range append([]Range{{Descriptor: m.State.Descriptor}}, m.Ranges...) {
		for _, member := range r.Descriptor.Replicas {
			delete(spent, base.Expulsion{Range: r.Descriptor.ID, Replica: member.ID})
		}
	}
	return slices.DeleteFunc(slices.Clone(m.Catalog.Expelled), func(e base.Expulsion) bool { return !spent[e] })
}

func (m *Machine) forgetExpulsions(spent []base.Expulsion) {
	gone := (&Catalog{Expelled: spent}).ExpelledSet()
	m.Catalog.Expelled = slices.DeleteFunc(m.Catalog.Expelled, func(e base.Expulsion) bool { return gone[e] })
	m.changed()
}

// giveUp takes an operator's word that a node will never run again. If it does, it is told that it has been removed, and keeps its data.
func (m *Machine) giveUp(id base.NodeID) Result {
	n := find(m.Catalog.Nodes, func(n Node) bool { return n.ID == id })
	switch {
	case n != nil:
		if m.Format >= pairsShrinkSince && n.Role == StorageNode && n.Staying() && m.isThirdOfPair(id) {
			m.Catalog.Replicas = m.staying() - 1
		}
		n.Lost, n.Draining, n.Presumed = true, true, false
		m.endLostLoads()
		m.changed()
	case id > m.LastNode:
		return failure(base.NotFound, "there is no node %d", id)
	}
	return Result{}
}
