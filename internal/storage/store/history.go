package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// heldSpaces are the kinds of record that exist only for the sake of pinned instants.
const heldSpaces = statemachine.HistorySpace + statemachine.PieceSpace

func isHeld(key string) bool { return strings.IndexByte(heldSpaces, key[0]) >= 0 }

// WrittenLive returns the part of [Store.Written] that the same writes would have taken with no instant pinned.
func (s *Store) WrittenLive() int64 { return s.live.Load() }

func liveBytes(writes []keyedWrite) (bytes int64) {
	for _, w := range writes {
		if !isHeld(w.key) {
			bytes += int64(w.storedBytes())
		}
	}
	return bytes
}

// HistoryFileBytes returns how much of the store's files is old versions and lists of pieces, deleted ones included.
func (s *Store) HistoryFileBytes() int64 { return s.heldTableBytes() + s.runs.Bytes() }

// heldTableBytes returns the part of that which is in the database.
func (s *Store) heldTableBytes() (bytes int64) {
	for _, space := range []byte(heldSpaces) {
		bytes += s.estimate(spaceOf(space))
	}
	return bytes
}

// DeletedHistoryBytes returns the part of [Store.HistoryFileBytes] that has been deleted, and has yet to be given back.
// It looks at the files once for each such deletion.
func (s *Store) DeletedHistoryBytes() int64 {
	deleted := slices.DeleteFunc(slices.Concat(s.reclaimer.outstanding()), func(d deletion) bool { return !isHeld(d.Start) })
	return s.covered(deleted) + s.leavingRunBytes()
}

// UnflushedHistoryBytes returns the size of the history in buffers and memtables, before compression.
// A flush can add that much to the files at any moment.
func (s *Store) UnflushedHistoryBytes() int64 { return s.unflushed.after(s.fresh.flushed.Load()) }

// SetTight says whether history is short of room. While it is, deleted history is given back sooner, and for smaller gains.
func (s *Store) SetTight(tight bool) {
	if s.pacer.tight.Swap(tight) != tight {
		s.reclaimer.nudge()
	}
}

// unflushed counts history from when it is set in a buffer until a flush has passed its batch, or until it is in a run.
type unflushed struct {
	bytes    atomic.Int64
	admitted atomic.Int64 // the part that has left its buffer, or is about to

	mu      sync.Mutex
	batches []committedHistory
}

type committedHistory struct {
	lastSeqNum uint64
	bytes      int64
}

// leave takes admitted history off the count.
func (u *unflushed) leave(bytes int64) {
	u.bytes.Add(-bytes)
	u.admitted.Add(-bytes)
}

func (u *unflushed) commit(batch committedHistory) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.batches = append(u.batches, batch)
}

// after forgets the batches up to a sequence number, and returns what is left.
func (u *unflushed) after(flushed uint64) int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.batches = slices.DeleteFunc(u.batches, func(batch committedHistory) bool {
		if batch.lastSeqNum > flushed {
			return false
		}
		u.leave(batch.bytes)
		return true
	})
	return u.bytes.Load()
}

// admittedAfter is like after, but leaves out what is still in buffers.
func (u *unflushed) admittedAfter(flushed uint64) int64 {
	u.after(flushed)
	return u.admitted.Load()
}
