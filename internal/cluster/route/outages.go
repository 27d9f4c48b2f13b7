package route

import (
	"slices"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Outages has the ranges that cannot serve, as the meta leader last listed them. The zero value has none.
type Outages struct{ list atomic.Pointer[outageList] }

type outageList struct {
	hash   uint64
	ranges map[base.RangeID]bool
}

// Set replaces the list with one that has a hash.
func (o *Outages) Set(hash uint64, ranges []base.RangeID) {
	list := &outageList{hash, make(map[base.RangeID]bool, len(ranges))}
	for _, id := range ranges {
		list.ranges[id] = true
	}
	o.list.Store(list)
}

// Hash returns that of the list, which is zero for an empty one.
func (o *Outages) Hash() uint64 {
	if list := o.list.Load(); list != nil {
		return list.hash
	}
	return 0
}

// Has reports whether a range is in the list.
func (o *Outages) Has(id base.RangeID) bool {
	list := o.list.Load()
	return list != nil && list.ranges[id]
}

// Awaited returns the nodes for which a key's range is known to wait, or nil if a call to it is worth making.
//
// Those are voters that neither the meta leader nor this node can reach. So a call still waits through an election, or for a node whose heartbeats are only late.
func (r *Router) Awaited(key base.Key) (nodes []base.NodeID) {
	if r.Outages.Hash() == 0 {
		return nil
	}
	entry, _ := r.Map.Find(key)
	if !r.Outages.Has(entry.Descriptor.ID) {
		return nil
	}
	for _, member := range entry.Descriptor.Replicas {
		if node := member.ID.Node(); !member.Learner && r.book.isGone(node) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (b *Book) isGone(id base.NodeID) bool {
	addr := b.Addr(id)
	return addr == "" || slices.Contains(b.Down(), id) && !b.Transport.Probe(addr)
}

// Ranges returns a table's ranges, in key order. One that cannot serve, or whose last leader is down, has no leader.
func (r *Router) Ranges(table base.TableID) []meta.Range {
	ranges, down := r.Map.Table(table), r.book.Down()
	for i, entry := range ranges {
		if r.Outages.Has(entry.Descriptor.ID) || slices.Contains(down, entry.Leader) || r.book.Addr(entry.Leader) == "" {
			ranges[i].Leader = 0
		}
	}
	return ranges
}
