package observer

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

const (
	// HoldTime is how long an observer waits for the effects of entries that it has fetched, unless a scan needs them or its source fails.
	HoldTime = 3 * time.Second
	// entryOverhead is about the memory that an entry takes besides its data.
	entryOverhead = 48
)

// allowance says what may stay in a [backlog]: with holds, the entries whose effects are expected, if they were fetched later than some time.
// Their source bounds their bytes. The zero value allows nothing.
type allowance struct {
	holds bool
	after time.Duration
}

// backlog is an observer with the entries that it has fetched and has yet to apply.
type backlog struct {
	replica Replica
	counts  *counts
	batches []batch
	// stretches, which are in order, can stand for some of those entries.
	stretches []stretches.Stretch
	next      uint64 // the entry after which the source's next stretch begins, or zero
	bytes     int
}

// counts has the entries that a node's observers have applied, and those whose effects they have adopted.
type counts struct{ applied, adopted atomic.Int64 }

// Applied returns how many entries the observers have applied themselves.
func (f *Feed) Applied() int64 { return f.counts.applied.Load() }

// Adopted returns of how many entries they have adopted the effects.
func (f *Feed) Adopted() int64 { return f.counts.adopted.Load() }

// batch is the entries of one answer.
type batch struct {
	entries   []raftpb.Entry
	fetchedAt time.Duration
}

func (b *backlog) isEmpty() bool { return len(b.batches) == 0 }

// last returns the position after which to fetch.
func (b *backlog) last() raftlog.Position {
	if b.isEmpty() {
		return b.replica.Applied()
	}
	entries := b.batches[len(b.batches)-1].entries
	return raftlog.Position{Index: entries[len(entries)-1].Index, Term: entries[len(entries)-1].Term}
}

// lastIndex is that of [backlog.last], and waits for no command.
func (b *backlog) lastIndex() uint64 {
	if b.isEmpty() {
		return b.replica.Progress()
	}
	return b.last().Index
}

// question asks for the entries and the stretches that the backlog lacks. An urgent one has the source end its open stretch.
func (b *backlog) question(urgent bool) *raftpb.Message {
	last := b.last()
	q := &raftpb.Message{Index: last.Index, LogTerm: last.Term, Reject: true, Commit: b.covered()}
	if urgent {
		q.Vote = 1
	}
	return q
}

// applied returns the entry before the backlog's first.
func (b *backlog) applied() uint64 {
	if b.isEmpty() {
		return b.replica.Progress()
	}
	return b.batches[0].entries[0].Index - 1
}

// covered returns the entry up to which no further stretch is of use.
func (b *backlog) covered() uint64 {
	if len(b.stretches) == 0 {
		return b.applied()
	}
	return b.stretches[len(b.stretches)-1].Last.Index
}

// add takes the answer to [backlog.question].
func (b *backlog) add(answer *raftpb.Message, now time.Duration) {
	if len(answer.Entries) > 0 && answer.Entries[0].Index == b.lastIndex()+1 {
		b.batches, b.bytes = append(b.batches, batch{answer.Entries, now}), b.bytes+bytesOf(answer.Entries)
	}
	for i := range answer.Responses {
		if s := stretches.Of(&answer.Responses[i]); b.covered() <= s.After && s.After < s.Last.Index && b.has(s.Last) {
			b.stretches, b.bytes = append(b.stretches, s), b.bytes+len(s.Effects)
		}
	}
	b.next = answer.RejectHint
}

func bytesOf(entries []raftpb.Entry) int {
	return int(wire.DataBytes(entries)) + entryOverhead*len(entries)
}

// has reports whether an entry is in the backlog. If a stretch's last is, then the logs agree up to there, so the stretch is of just these entries.
func (b *backlog) has(p raftlog.Position) bool {
	for _, batch := range slices.Backward(b.batches) {
		if first := batch.entries[0].Index; first <= p.Index {
			return p.Index-first < uint64(len(batch.entries)) && batch.entries[p.Index-first].Term == p.Term
		}
	}
	return false
}

// awaitsEffects reports whether the first entries are those of a stretch that has yet to come.
func (b *backlog) awaitsEffects() bool {
	return len(b.stretches) == 0 && b.next != 0 && b.next == b.applied()
}

func (b *backlog) exceeds(a allowance) bool {
	return !b.isEmpty() && (!a.holds || !b.awaitsEffects() || b.batches[0].fetchedAt <= a.after)
}

// applyDownTo applies the oldest entries, or adopts their effects, until the rest may stay.
func (b *backlog) applyDownTo(a allowance) {
	for b.exceeds(a) {
		applied, upTo := b.applied(), uint64(math.MaxUint64)
		switch {
		case len(b.stretches) > 0 && b.stretches[0].After == applied:
			b.adoptFirst()
			continue
		case len(b.stretches) > 0:
			upTo = b.stretches[0].After
		case b.next > applied:
			upTo = b.next
		}
		entries := b.take(upTo)
		b.replica.Follow(entries)
		b.counts.applied.Add(int64(len(entries)))
	}
}

// adoptFirst leaves the stretch's entries to be applied, if the replica cannot use it.
func (b *backlog) adoptFirst() {
	s := b.stretches[0]
	b.stretches[0] = stretches.Stretch{}
	b.stretches, b.bytes = b.stretches[1:], b.bytes-len(s.Effects)
	if !b.replica.Adopt(s) {
		return
	}
	b.counts.adopted.Add(int64(s.Last.Index - s.After))
	for !b.isEmpty() && b.applied() < s.Last.Index {
		b.take(s.Last.Index)
	}
}

// take removes the oldest batch's entries up to an index.
func (b *backlog) take(upTo uint64) []raftpb.Entry {
	oldest := &b.batches[0]
	count := min(uint64(len(oldest.entries)), upTo-b.applied())
	taken := oldest.entries[:count]
	oldest.entries, b.bytes = oldest.entries[count:], b.bytes-bytesOf(taken)
	if len(oldest.entries) == 0 {
		*oldest, b.batches = batch{}, b.batches[1:]
	}
	return taken
}
