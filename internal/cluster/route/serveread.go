package route

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/readindex"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// confirmTime is longer than a leader can lack a majority without stepping down.
	confirmTime = 2 * time.Second
	// readSlots bounds the rows, of up to 1 MiB each, that are in memory on their way to peers.
	readSlots = 64
	// inlineBytes is the longest row that a connection's reader passes on by itself.
	inlineBytes = 4 << 10
)

// UnknownRevoked stands for a [Reading.Revoked] that only the meta leader knows.
const UnknownRevoked meta.CatalogVersion = readindex.UnknownRevoked

// Reading is the newest version of a row, as its range's leader gave it.
type Reading struct {
	ranges.Version
	Leader base.NodeID
	// Revoked is a version of the catalog that has every revocation which was complete before the read began.
	Revoked meta.CatalogVersion
	Era     base.Era // of the range

	provisional bool // it holds only if the followers confirm the [tenure] that the request named
}

const readingHeadBytes = 19

func (r Reading) encode() []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, readingHeadBytes+len(r.Row)), uint64(r.TS))
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(b, uint64(r.Revoked)), uint16(r.Era))
	b = append(b, 0)
	if r.provisional {
		b[readingHeadBytes-1] = 1
	}
	return append(b, r.Row...)
}

func decodeReading(body []byte, leader base.NodeID) (Reading, error) {
	if len(body) < readingHeadBytes {
		return Reading{}, errors.New("the answer to a read is too short")
	}
	r := Reading{Leader: leader, Revoked: meta.CatalogVersion(binary.BigEndian.Uint64(body[8:])), Era: base.Era(binary.BigEndian.Uint16(body[16:]))}
	r.provisional = body[readingHeadBytes-1] != 0
	r.TS = base.Timestamp(binary.BigEndian.Uint64(body))
	if r.TS != 0 {
		r.Row = body[readingHeadBytes:]
	}
	return r, nil
}

// tenure is the body of a read whose sender is asking the followers itself. It names the term and the generation that it asks about.
type tenure []byte

func newTenure(of meta.Range) tenure {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, of.Term), of.Descriptor.Generation)
}

func (t tenure) isOf(rep *replica.Replica) bool {
	return len(t) == 12 && rep.ServesReads(binary.BigEndian.Uint64(t), t.generation())
}

func (t tenure) generation() uint32 { return binary.BigEndian.Uint32(t[8:]) }

// errNotCached means that a row cannot be had without the disk.
var errNotCached = errors.New("the row is not in memory")

func pointRead(rep *replica.Replica, key base.Key) ranges.PointRead {
	return rep.Machine().(*ranges.Range).PointRead(key)
}

// read takes a row from a replica that has been confirmed since the point read began.
func (r *Router) read(rep *replica.Replica, key base.Key, g ranges.PointRead, c readindex.Confirmation, mayBlock bool) (Reading, error) {
	got := Reading{Leader: r.host.Node, Revoked: UnknownRevoked, Era: base.Descriptor{Generation: c.Generation}.Era()}
	// Revocations are checked against the voters in the map. The briefing that showed these there brought all earlier ones.
	if rep.Mapped.Load() >= c.Generation {
		got.Revoked = meta.CatalogVersion(max(c.Revoked, r.book.Revoked()))
	}
	var unreadable error
	var sure bool
	got.Version, sure = g.Version(func(key string) (value []byte) {
		if mayBlock {
			value, unreadable = rep.Get(key)
			return value
		}
		value, known := rep.Cached(key)
		if !known {
			unreadable = errNotCached
		}
		return value
	})
	switch d := rep.Descriptor(); {
	case !d.Span.Contains(key) || d.Frozen: // checked last, in case it split or froze meanwhile
		return Reading{}, replica.ErrNotLeader
	case !sure:
		return Reading{}, errInDoubt
	case unreadable == nil:
		rep.Requests.Add(key, 1)
	}
	return got, unreadable
}

func (r *Router) confirm(rep *replica.Replica) (readindex.Confirmation, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), confirmTime)
	defer cancel()
	c, err := r.book.Confirmer.Confirm(ctx, rep)
	return c, err == nil
}

// ReadHere reads a row without waiting, if this node seems to lead its range. If it reports true, it calls done once. That must not block.
func (r *Router) ReadHere(key base.Key, done func(Reading, error)) bool {
	rep := r.host.Holding(key)
	if rep == nil || !rep.Leads() {
		return false
	}
	r.serveRead(rep, key, nil, done)
	return true
}

// serveRead does not block, and done must not. It needs a goroutine only if the row is long or on the disk, or the range is in trouble.
func (r *Router) serveRead(rep *replica.Replica, key base.Key, asked tenure, done func(Reading, error)) {
	g := pointRead(rep, key)
	if !g.Logged() || !asked.isOf(rep) {
		r.book.Confirmer.Try(rep, func(c readindex.Confirmation, confirmed bool) { r.finishRead(rep, key, g, c, confirmed, done) })
		return
	}
	r.finishRead(rep, key, g, readindex.Confirmation{Generation: asked.generation()}, true, func(got Reading, err error) {
		got.provisional = true
		done(got, err)
	})
}

func (r *Router) finishRead(rep *replica.Replica, key base.Key, g ranges.PointRead, c readindex.Confirmation, confirmed bool, done func(Reading, error)) {
	if confirmed {
		got, err := contain.Value(func() (Reading, error) { return r.read(rep, key, g, c, false) })
		if !errors.Is(err, errNotCached) && len(got.Row) <= inlineBytes {
			done(got, err)
			return
		}
	}
	r.Workers.Go(func() {
		if !confirmed {
			c, confirmed = r.confirm(rep)
		}
		// Reads of a range that lacks a majority must not hold the slots that other ranges need.
		if !confirmed || !r.takeReadSlot() {
			done(Reading{}, replica.ErrNotLeader)
			return
		}
		defer r.reading.Release(1)
		done(contain.Value(func() (Reading, error) { return r.read(rep, key, g, c, true) }))
	})
}

// takeReadSlot gives up soon, so that a busy leader's callers wait at their own nodes.
func (r *Router) takeReadSlot() bool {
	if r.reading.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), readTime/2)
	defer cancel()
	return r.reading.Acquire(ctx, 1) == nil
}
