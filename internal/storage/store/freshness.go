package store

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// memTableBytesPerSlot gives several slots to each row of ordinary size that a memtable can hold.
const memTableBytesPerSlot = 64

// freshness knows which rows may have changed since some flush. It counts in the database's sequence numbers.
//
// It learns of a change after the database shows it, and before the row cache does. It notes the number of
// the next write, so a flush that has reached that number ended after the change became visible.
type freshness struct {
	seed    maphash.Seed
	slots   []atomic.Uint64 // for the rows that hash to each
	all     atomic.Uint64   // for changes to whole intervals
	flushed atomic.Uint64   // every write up to this one is in a file
}

func newFreshness(memTableBytes uint64) *freshness {
	return &freshness{seed: maphash.MakeSeed(), slots: make([]atomic.Uint64, memTableBytes/memTableBytesPerSlot)}
}

func (f *freshness) slot(key string) *atomic.Uint64 {
	return &f.slots[maphash.String(f.seed, key)%uint64(len(f.slots))]
}

// needs returns how far a flush must have come for the files to have a row as it is now.
func (f *freshness) needs(key string) uint64 { return max(f.slot(key).Load(), f.all.Load()) }

func (f *freshness) noteFlush(info pebble.FlushInfo) {
	if info.Err != nil {
		return
	}
	for _, table := range info.Output {
		raise(&f.flushed, uint64(table.LargestSeqNum))
	}
}

func raise(n *atomic.Uint64, to uint64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); {
		old = n.Load()
	}
}

// nextSeqNum returns a number above those of all finished writes. An empty batch takes none itself.
func (s *Store) nextSeqNum() uint64 {
	batch := s.db.NewBatch()
	defer batch.Close()
	s.check(batch.LogData(nil, nil))
	s.check(batch.Commit(pebble.NoSync))
	return uint64(batch.SeqNum())
}

// Mark returns a function that reports whether all that has been committed by now is durable.
// It asks for no flush, and says yes only once some later write has been flushed too.
func (s *Store) Mark() (durable func() bool) {
	next := s.nextSeqNum()
	return func() bool { return s.fresh.flushed.Load() >= next }
}
