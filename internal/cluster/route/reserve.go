package route

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// A node copies a transaction several times as its coordinator, as a leader and as a follower. If each of those had only its own bound, it could hold
// the largest transaction in every role at once, and once more for each leader that it follows. So before a transaction of reserveBytes or more
// sends a row, it reserves room on every node that will hold any. All take the nodes in the order of their ids, so they cannot wait in a circle.
const (
	reserveBytes = 3 << 20 // more than a batch of `load`
	// mostReservedBytes shrinks with the node's memory.
	mostReservedBytes = 128 << 20
	// A transaction waits reserveWait for all of its nodes together. A node that has not answered answerSlack after that is left out.
	reserveWait, answerSlack = 2 * time.Second, 500 * time.Millisecond
)

// reserver reserves room for this node's largest transactions, and keeps the room that others reserve here.
type reserver struct {
	self   base.NodeID
	ranges *Map
	book   *Book
	room   *room

	mu   sync.Mutex
	held map[uint64]context.CancelFunc // ends each claim that waits for room here, or has it
}

// newReserver returns a reserver that answers the book's transport.
func newReserver(self base.NodeID, ranges *Map, book *Book, scale memory.Scale) *reserver {
	r := &reserver{self: self, ranges: ranges, book: book, room: newRoom(scale.Bytes(mostReservedBytes)), held: map[uint64]context.CancelFunc{}}
	book.Transport.Handle(MethodReserve, func(body []byte, reply func([]byte, error)) {
		var c claim
		if _, err := c.UnmarshalMsg(body); err != nil {
			reply(nil, err)
			return
		}
		r.serve(c, func(v claimAnswer) { reply([]byte{byte(v)}, nil) })
	})
	return r
}

// Reservation is the room that a transaction has. The zero value has none.
type Reservation struct {
	by    *reserver
	id    uint64
	nodes []base.NodeID
}

// Release gives the room back. It does not wait, and may be called again.
func (v *Reservation) Release() {
	for _, node := range v.nodes {
		v.by.ask(node, claim{ID: v.id})
	}
	v.nodes = nil
}

// Reserve returns once there is room for a transaction, or else fails with [base.Busy]. rowBytes, unless it is zero, is what it may hold of stored rows.
// One with a stranded key reserves nothing, since it would keep others out while it waited for that key's range.
func (r *Router) Reserve(ops []txn.Op, rowBytes int64, stranded func(base.Key) bool) (Reservation, error) {
	shares := r.reserver.shares(ops, rowBytes)
	if shares == nil || slices.ContainsFunc(ops, func(op txn.Op) bool { return stranded(op.Key) }) {
		return Reservation{}, nil
	}
	return r.reserver.reserve(shares)
}

func (r *reserver) reserve(shares map[base.NodeID]int64) (Reservation, error) {
	v, deadline := Reservation{by: r, id: rand.Uint64()}, time.Now().Add(reserveWait)
	for _, node := range slices.Sorted(maps.Keys(shares)) {
		if <-r.ask(node, claim{ID: v.id, From: r.self, Bytes: shares[node], Wait: max(time.Until(deadline), 0)}) == refused {
			v.Release()
			return v, base.Errorf(base.Busy, "node %d has too many large transactions in progress", node)
		}
		v.nodes = append(v.nodes, node)
	}
	return v, nil
}

// shares returns how much of a transaction each node will hold, or nil if it is too small to need room.
func (r *reserver) shares(ops []txn.Op, rowBytes int64) map[base.NodeID]int64 {
	total := txn.Weigh(ops)
	if max(total, rowBytes) < reserveBytes {
		return nil
	}
	shares := map[base.NodeID]int64{}
	var d base.Descriptor
	for i := range ops {
		if !d.Span.Contains(ops[i].Key) {
			entry, _ := r.ranges.Find(ops[i].Key)
			d = entry.Descriptor
		}
		for _, member := range d.Replicas {
			shares[member.ID.Node()] += ops[i].Weight()
		}
	}
	shares[r.self] = total
	for node, share := range shares {
		shares[node] = max(share, rowBytes) // any of its keys may have the long rows
	}
	return shares
}

// ask sends a claim. A node that is down, or does not answer, holds nothing up.
func (r *reserver) ask(node base.NodeID, c claim) <-chan claimAnswer {
	answer := make(chan claimAnswer, 1)
	switch {
	case node == r.self:
		r.serve(c, func(v claimAnswer) { answer <- v })
	case !r.book.Alive(node):
		answer <- granted
	default:
		r.book.Transport.Go(r.book.Addr(node), MethodReserve, statemachine.Encode(nil, &c), c.Wait+answerSlack, func(body []byte, _ error) {
			if len(body) == 1 {
				answer <- claimAnswer(body[0])
			} else {
				answer <- granted
			}
		})
	}
	return answer
}

// serve answers a claim. It does not block.
func (r *reserver) serve(c claim, answer func(claimAnswer)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.Bytes == 0 {
		if end := r.held[c.ID]; end != nil {
			end()
		}
		answer(granted)
		return
	}
	ctx, end := context.WithCancel(context.Background())
	r.held[c.ID] = end
	go func() {
		r.hold(ctx, c, answer)
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.held, c.ID)
	}()
}

// hold keeps a claim's room until it is released or its coordinator is gone. It does
// so for commandTime at most, since a release may be lost, and a transaction may be waiting for a range that is down.
func (r *reserver) hold(ctx context.Context, c claim, answer func(claimAnswer)) {
	if !r.room.take(ctx, c.Bytes, c.Wait) {
		answer(refused)
		return
	}
	defer r.room.give(c.Bytes)
	answer(granted)
	ctx, cancel := context.WithTimeout(ctx, commandTime)
	defer cancel()
	if c.From != r.self {
		ctx, cancel = r.book.WhileAlive(ctx, c.From)
		defer cancel()
	}
	<-ctx.Done()
}
