package store

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// memTableBytesPerSlot gives a slot to each row of ordinary size that a memtable can hold.
	memTableBytesPerSlot = 192
	// A slot has a sequence number, above a Bloom filter of so many bits.
	slotFilterBits = 16
)

// freshness knows which rows may have changed since some flush. It counts in the database's sequence numbers.
//
// It learns of a change after the database shows it, and before the row cache does. It notes the number of
// the next write, so a flush that has reached that number ended after the change became visible.
type freshness struct {
	seed maphash.Seed
	// A slot is for the rows that hash to it. It has the number of their last change,
	// and a filter that passes all of them which have changed since the last flush.
	slots   []atomic.Uint64
	all     atomic.Uint64 // for changes to whole intervals
	flushed atomic.Uint64 // every write up to this one is in a file
}

func newFreshness(memTableBytes uint64) *freshness {
	return &freshness{seed: maphash.MakeSeed(), slots: make([]atomic.Uint64, memTableBytes/memTableBytesPerSlot)}
}

func (f *freshness) place(key string) (slot *atomic.Uint64, bits uint64) {
	hash := maphash.String(f.seed, key)
	return &f.slots[(hash>>8)%uint64(len(f.slots))], 1<<(hash&15) | 1<<(hash>>4&15)
}

// noteWrite takes a row that has changed, and the number of the next write.
func (f *freshness) noteWrite(key string, next uint64) {
	slot, bits := f.place(key)
	for {
		old := slot.Load()
		last, filter := old>>slotFilterBits, old%(1<<slotFilterBits)
		if last <= f.flushed.Load() {
			filter = 0
		}
		if slot.CompareAndSwap(old, max(last, next)<<slotFilterBits|filter|bits) {
			return
		}
	}
}

// needs returns how far a flush must have come for the files to have a row as it is now.
func (f *freshness) needs(key string) uint64 {
	slot, bits := f.place(key)
	now := slot.Load()
	last := now >> slotFilterBits
	if now&bits != bits {
		last = min(last, f.flushed.Load()) // read after the slot, so it covers whatever has left the filter
	}
	return max(last, f.all.Load())
}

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
