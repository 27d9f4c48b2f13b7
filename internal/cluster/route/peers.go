package route

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
)

// The methods that nodes call on one another. The numbers are part of the wire format.
const (
	MethodRaft    transport.Method = 1 // a frame of Raft messages
	MethodRange   transport.Method = 2 // a request to a range
	MethodMeta    transport.Method = 3 // a request to the meta group's leader
	MethodPoke    transport.Method = 4 // the catalog has changed: send a heartbeat now
	MethodRunning transport.Method = 5 // which of these attempts is the coordinator still running?
	MethodVouch   transport.Method = 6 // what do you remember of me?
	MethodInit    transport.Method = 7 // create the cluster
	MethodObserve transport.Method = 8 // an export node asks for new entries, or for a snapshot
)

// Book is a node's address book, with its best guess at who is alive.
type Book struct {
	Transport *transport.Transport
	addrs     atomic.Pointer[map[base.NodeID]string]
	down      atomic.Pointer[[]base.NodeID]
}

// NewBook returns an empty book.
func NewBook(t *transport.Transport) *Book {
	b := &Book{Transport: t}
	b.addrs.Store(&map[base.NodeID]string{})
	b.SetDown(nil)
	return b
}

// Learn enters members' addresses. Entries are never removed, since ids are never reused.
func (b *Book) Learn(members []meta.Node) {
	for {
		old := b.addrs.Load()
		addrs := maps.Clone(*old)
		for _, n := range members {
			if addrs[n.ID] = n.Addr; n.Lost {
				addrs[n.ID] = "" // another store answers there now
			}
		}
		if b.addrs.CompareAndSwap(old, &addrs) {
			return
		}
	}
}

// Addr returns a node's address, or "" if it has none.
func (b *Book) Addr(id base.NodeID) string { return (*b.addrs.Load())[id] }

// SetDown records which nodes the meta leader has not heard from.
func (b *Book) SetDown(ids []base.NodeID) { b.down.Store(&ids) }

// Down returns what [Book.SetDown] was last given.
func (b *Book) Down() []base.NodeID { return *b.down.Load() }

// Alive reports whether there is no reason to think that a node is gone.
func (b *Book) Alive(id base.NodeID) bool {
	addr := b.Addr(id)
	return addr != "" && !slices.Contains(b.Down(), id) && b.Transport.Reachable(addr)
}
