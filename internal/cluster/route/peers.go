package route

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The methods that nodes call on one another. The numbers are part of the wire format.
const (
	MethodRaft      transport.Method = 1  // a frame of Raft messages
	MethodRange     transport.Method = 2  // a request to a range
	MethodPoke      transport.Method = 4  // the catalog has changed: send a heartbeat now
	MethodObserve   transport.Method = 8  // an export node asks for new entries, or for a snapshot
	MethodRecovery  transport.Method = 9  // a question about the copies of a lost range
	MethodWitness   transport.Method = 10 // MethodReport between members, so that it can go round a cut link
	MethodRead      transport.Method = 20 // MethodRange for a point read, which waits for no other frame
	MethodUnhurried transport.Method = 24 // MethodRange for a command that nobody waits for, and that is worth no packet of its own
	MethodLeases    transport.Method = 14 // these leases have just been granted: time them

	MethodMeta     = transport.Prompt | 1 // a request to the meta group's leader
	MethodRunning  = transport.Prompt | 2 // which of these attempts is the coordinator still running?
	MethodReserve  = transport.Prompt | 3 // keep room for a large transaction
	MethodQuestion = transport.Prompt | 8 // are these replicas still in these terms?

	MethodReport = transport.Open | 1 // who are you, and what do you remember of me?
	MethodInit   = transport.Open | 2 // create the cluster
	MethodGuest  = transport.Open | 3 // ask the meta leader for me, since I am no member
	MethodOrder  = transport.Open | 8 // an operator wants this of you
	// MethodRefound recovers the meta group. It is used at any version, since no upgrade can finish without that group.
	MethodRefound = transport.Open | 9
)

// Book is a node's address book, with its best guess at who is alive.
type Book struct {
	Transport *transport.Transport
	// Confirmer questions the nodes in the book.
	Confirmer *replica.Confirmer

	revoked atomic.Uint64 // a [meta.CatalogVersion]
	places  atomic.Pointer[map[base.NodeID]place]
	down    atomic.Pointer[[]base.NodeID]
}

// place is where a member is, as [meta.Node] has it.
type place struct {
	addr  string
	moves uint32
	lost  bool
}

// NewBook returns an empty book.
func NewBook(t *transport.Transport) *Book {
	b := &Book{Transport: t}
	b.places.Store(&map[base.NodeID]place{})
	b.SetDown(nil)
	b.SetRevoked(UnknownRevoked)
	b.Confirmer = replica.NewConfirmer(b)
	b.Confirmer.FollowBeats(t.Combiner())
	return b
}

// Learn enters members' addresses, unless it has later ones. Entries are never removed, since ids are never reused.
func (b *Book) Learn(members []meta.Node) {
	for {
		old := b.places.Load()
		places := maps.Clone(*old)
		for _, n := range members {
			p := places[n.ID]
			p.lost = n.Lost
			if n.Moves >= p.moves {
				p.addr, p.moves = n.Addr, n.Moves
			}
			places[n.ID] = p
		}
		if b.places.CompareAndSwap(old, &places) {
			return
		}
	}
}

// Latest returns a copy of some members, at the addresses of their latest runs, which the catalog may not show yet.
func (b *Book) Latest(members []meta.Node) []meta.Node {
	members = slices.Clone(members)
	for i, n := range members {
		if p := b.place(n.ID); p.addr != "" && p.moves >= n.Moves {
			members[i].Addr, members[i].Moves = p.addr, p.moves
		}
	}
	return members
}

func (b *Book) place(id base.NodeID) place {
	p := (*b.places.Load())[id]
	p.addr = cmp.Or(b.Transport.Run(id).Addr, p.addr)
	return p
}

// Addr returns a node's address, or "" if it has none or another member answers there.
func (b *Book) Addr(id base.NodeID) string {
	p := b.place(id)
	if p.lost || p.addr == "" {
		return ""
	}
	if occupant := b.Transport.Occupant(p.addr); occupant != 0 && occupant != id {
		return ""
	}
	return p.addr
}

// SetDown records which nodes the meta leader has not heard from.
func (b *Book) SetDown(ids []base.NodeID) { b.down.Store(&ids) }

// Down returns what [Book.SetDown] was last given.
func (b *Book) Down() []base.NodeID { return *b.down.Load() }

// Alive reports whether there is no reason to think that a node is gone.
func (b *Book) Alive(id base.NodeID) bool {
	addr := b.Addr(id)
	return addr != "" && !slices.Contains(b.Down(), id) && b.Transport.Reachable(addr)
}

// SetRevoked records the last version of the catalog that took a right away, as the meta leader has just named it.
func (b *Book) SetRevoked(version meta.CatalogVersion) { b.revoked.Store(uint64(version)) }

// Revoked implements [readindex.Peers]. It is [UnknownRevoked] until it has been set.
func (b *Book) Revoked() uint64 { return b.revoked.Load() }

// Question implements [readindex.Peers].
func (b *Book) Question(to base.NodeID, question []byte, timeout time.Duration, done func([]byte, error)) {
	if addr := b.Addr(to); addr != "" {
		b.Transport.Go(addr, MethodQuestion, question, timeout, done)
	} else {
		done(nil, transport.ErrNotSent)
	}
}

// watchEvery is how often [Book.WhileAlive] looks.
const watchEvery = 100 * time.Millisecond

// WhileAlive returns a context that ends once a node seems to be gone. It is for bulk requests, which pings do not cover.
func (b *Book) WhileAlive(ctx context.Context, id base.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for wait.For(ctx, watchEvery) == nil && b.Alive(id) {
			b.Transport.Probe(b.Addr(id))
		}
	}()
	return ctx, cancel
}
