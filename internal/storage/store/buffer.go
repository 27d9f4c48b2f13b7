package store

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
)

// Buffer is one replica's [statemachine.Store]. It holds writes in memory until Commit, so that a hot
// row, or a counter, costs the database one write however often it has changed.
//
// Get, TryGet, Cached and Load may be called from any goroutine; the other methods belong to one at a time.
// Those that return an error do so only for a bad block of a store that is known to be damaged.
type Buffer struct {
	store  *Store
	cursor cursor
	runs   *runs.Writer

	mu      sync.RWMutex // held by the owner only to change the next two fields
	writes  map[string]write
	cleared []statemachine.Interval
	bytes   int
	history int64 // the part of bytes that [unflushed] counts

	rowOrder rowOrder
	released []int // the indexes of the cleared intervals that may be left to a sweep
	shredded []shred

	admitted  int64   // the part of history for which room has been taken
	claim     claim   // while it waits for room
	packing   float64 // the part of its size that history takes in files
	sampledAt int64   // history, when packing was measured
}

// write is void if its key lies in an interval that was cleared after it.
type write struct {
	value []byte // nil for a deletion
	after int    // this many of the cleared intervals
	patch []byte // unless it is nil, makes the value from the one that the database has
}

// NewBuffer returns an empty buffer.
func (s *Store) NewBuffer() *Buffer {
	return &Buffer{store: s, cursor: cursor{store: s}, runs: s.runs.NewWriter(), writes: map[string]write{}}
}

// Get implements [statemachine.Store].
func (b *Buffer) Get(key string) []byte {
	value, err := b.TryGet(key)
	b.store.check(err)
	return value
}

// TryGet is [Buffer.Get] for a caller that can do without a record in a bad block.
func (b *Buffer) TryGet(key string) (value []byte, err error) {
	if value, known := b.Cached(key); known {
		return value, nil
	}
	if key[:1] != statemachine.RowSpace {
		return b.Load(key)
	}
	value = b.store.rows.fill(key, func(key string) (loaded []byte) {
		loaded, err = b.Load(key)
		return loaded
	})
	return value, err
}

// Load reads from the database a record that Cached does not know. It caches nothing,
// so it suits a row that is about to be replaced.
func (b *Buffer) Load(key string) ([]byte, error) {
	if key[:1] != statemachine.RowSpace || b.store.cfg.Damaged { // a cursor does not outlast an error
		return b.store.tryLoad(key)
	}
	value := b.cursor.load(key)
	if value != nil {
		b.store.preloader.noteMiss()
	}
	return value, nil
}

// Cached returns what Get would, if that is known without asking the database.
func (b *Buffer) Cached(key string) (value []byte, known bool) {
	b.store.pacer.noteRequest()
	b.mu.RLock()
	w, buffered := b.writes[key]
	cleared := covers(b.cleared[w.after:], key)
	b.mu.RUnlock()
	if cleared {
		return nil, true
	} else if buffered {
		return w.value, true
	}
	return b.store.cached(key)
}

func covers(intervals []statemachine.Interval, key string) bool {
	return slices.ContainsFunc(intervals, func(in statemachine.Interval) bool { return in.Start <= key && key < in.End })
}

// Set implements [statemachine.Store].
func (b *Buffer) Set(key string, value []byte) { b.set(key, value, nil) }

func (b *Buffer) set(key string, value, patch []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	old, present := b.writes[key]
	if !present {
		b.bytes += len(key)
		b.rowOrder.add(key)
	}
	b.writes[key], b.bytes = write{value, len(b.cleared), patch}, b.bytes+len(value)-len(old.value)
	if isHeld(key) {
		b.history += int64(len(key) + len(value))
		b.store.unflushed.bytes.Add(int64(len(key) + len(value)))
		b.store.overshoot.kept.Add(int64(len(key) + len(value)))
	}
}

// Delete implements [statemachine.Store].
func (b *Buffer) Delete(key string) { b.Set(key, nil) }

// DeleteRange implements [statemachine.Store]. It takes constant time, since one command may call it thousands of times.
func (b *Buffer) DeleteRange(start, end string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cleared = append(b.cleared, statemachine.Interval{Start: start, End: end})
}

type keyedWrite struct {
	key string
	write
}

// sorted returns the buffered writes that keep accepts and that are not void, in key order.
func (b *Buffer) sorted(keep func(key string) bool) []keyedWrite {
	var writes []keyedWrite
	for key, w := range b.writes {
		if keep(key) {
			writes = append(writes, keyedWrite{key, w})
		}
	}
	slices.SortFunc(writes, func(a, b keyedWrite) int { return strings.Compare(a.key, b.key) })

	const void = -1
	for n, in := range b.cleared {
		i := sort.Search(len(writes), func(i int) bool { return writes[i].key >= in.Start })
		for ; i < len(writes) && writes[i].key < in.End; i++ {
			if writes[i].after <= n {
				writes[i].after = void
			}
		}
	}
	return slices.DeleteFunc(writes, func(w keyedWrite) bool { return w.after == void })
}

// Scan implements [statemachine.Store].
func (b *Buffer) Scan(start, end string, yield func(key, value []byte) bool) {
	b.store.check(b.TryScan(start, end, yield))
}

// TryScan is [Buffer.Scan] for a caller that can stop at a bad block.
func (b *Buffer) TryScan(start, end string, yield func(key, value []byte) bool) error {
	view := b.store.View()
	defer view.Close()
	return b.merge(view, b.sorted(func(key string) bool { return start <= key && key < end }), start, end, yield)
}

// ScanEach implements [statemachine.MultiScanner].
func (b *Buffer) ScanEach(intervals []statemachine.Interval, yield func(i int, key, value []byte) bool) {
	b.store.check(b.TryScanEach(intervals, yield))
}

// TryScanEach is [Buffer.ScanEach] for a caller that can stop at a bad block.
func (b *Buffer) TryScanEach(intervals []statemachine.Interval, yield func(i int, key, value []byte) bool) error {
	if len(intervals) == 0 {
		return nil
	}
	view := b.store.View()
	defer view.Close()
	writes := b.sorted(func(string) bool { return true })
	from := func(key string) int {
		return sort.Search(len(writes), func(i int) bool { return writes[i].key >= key })
	}
	for i, in := range intervals {
		err := b.merge(view, writes[from(in.Start):from(in.End)], in.Start, in.End, func(key, value []byte) bool { return yield(i, key, value) })
		if err != nil {
			return err
		}
	}
	return nil
}

// merge scans an interval of the store as the buffered writes in it leave it.
func (b *Buffer) merge(view *View, writes []keyedWrite, start, end string, yield func(key, value []byte) bool) error {
	changes := make([]statemachine.Record, len(writes))
	for i, w := range writes {
		changes[i] = statemachine.Record{Key: w.key, Value: w.value}
	}
	return statemachine.Records(func(yield func(key, value []byte) bool) error {
		return view.TryScan(start, end, skipping(b.cleared, yield))
	}).Under(changes, false)(yield)
}

// skipping returns a yield that passes over the records of some intervals.
func skipping(cleared []statemachine.Interval, yield func(key, value []byte) bool) func(key, value []byte) bool {
	if len(cleared) == 0 {
		return yield
	}
	return func(key, value []byte) bool { return covers(cleared, string(key)) || yield(key, value) }
}

// Shred implements [statemachine.Shredder].
func (b *Buffer) Shred(in statemachine.Interval) {
	b.shredded = append(b.shredded, b.store.newShred(in))
}

// Bytes returns roughly how much is buffered.
func (b *Buffer) Bytes() int { return b.bytes }

// Discard gives up what the buffer counts for in the store. The buffer must not be written to or committed afterwards.
func (b *Buffer) Discard() {
	b.withdraw()
	b.store.unflushed.bytes.Add(-b.history)
	b.history = 0
}

// Commit writes the buffer to the store as one batch. It is durable after the next flush.
func (b *Buffer) Commit() {
	s := b.store
	writes := b.sorted(func(string) bool { return true })
	bytes := s.patches.limit(writes)
	s.makeWayFor(bytes)
	batch := s.db.NewBatchWithSize(bytes + 8*len(b.writes) + 1024)
	defer batch.Close()
	if !s.cfg.Damaged {
		s.pacer.awaitCompactions(s.cfg.Logger)
	}
	b.withdraw()
	b.admit()
	deleted, marked := b.deletions()
	for _, in := range deleted {
		s.check(batch.DeleteRange([]byte(in.Start), []byte(in.End), nil))
	}
	moved := b.moveToRuns(writes)
	if b.history > 0 {
		s.buckets.addWrites(writes)
	}
	for _, prefix := range marked {
		writes = append(writes, keyedWrite{prefix, write{value: []byte{1}}})
	}
	for _, w := range writes {
		switch {
		case w.value == nil:
			s.check(batch.Delete([]byte(w.key), nil))
		case w.patch != nil:
			s.check(batch.Merge([]byte(w.key), w.patch, nil))
		default:
			s.check(batch.Set([]byte(w.key), w.value, nil))
		}
	}
	s.markShreds(batch, b.shredded)
	s.commitWithSpares(batch, deleted, writes)
	b.runs.Committed()
	s.committed(deleted, writes)
	s.written.Add(int64(bytes))
	s.live.Add(liveBytes(writes))
	s.unlinker.noteWrites(writes)
	s.reclaimer.note(deleted)
	s.reclaimer.noteThinned(thinnedBy(writes))
	s.reclaimer.shred(b.shredded)
	s.sweeper.note(marked)
	if b.history > 0 {
		s.unflushed.leave(moved)
		s.unflushed.commit(committedHistory{s.nextSeqNum() - 1, b.history - moved})
	}

	b.rowOrder, b.shredded = rowOrder{}, nil
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writes, b.cleared, b.released, b.bytes, b.history, b.admitted = map[string]write{}, nil, nil, 0, 0, 0
}
