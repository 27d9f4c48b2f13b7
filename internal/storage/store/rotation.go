package store

import (
	"sync"
	"time"
)

// rotation tells when the store has taken another memtable's worth of writes. An iterator keeps the memtables and the
// large batches that there were when it was opened, so under heavy writes, one that is kept open must be closed then.
type rotation struct {
	mu    sync.Mutex
	bytes uint64 // since the last turn
	next  chan struct{}
}

// done returns a channel that is closed at the next rotation.
func (t *rotation) done() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.next == nil {
		t.next = make(chan struct{})
	}
	return t.next
}

func (t *rotation) note(bytes int, memTable uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes += uint64(bytes)
	if t.bytes < memTable {
		return
	}
	if t.next != nil {
		close(t.next)
	}
	t.bytes, t.next = 0, nil
}

// longestWay bounds the wait for a flush, which on a full disk does not end.
const longestWay = time.Second

// makeWayFor is called before a batch is built. Pebble keeps a large batch on the heap until it is flushed, and so does any view that was opened
// meanwhile. It would wait only once it was over its limit on memtables. So a batch that is large for this store waits for the earlier ones first.
func (s *Store) makeWayFor(bytes int) {
	memTable := s.options.MemTableSize
	s.rotation.note(bytes, memTable)
	if int64(bytes) >= max(int64(memTable/2), s.cfg.CacheBytes/16) && s.MemTableBytes()+int64(bytes) > int64((mostMemTables-1)*memTable) {
		s.flushBriefly()
	}
}

// Lighten is called before opening a view that will stay open for long. It flushes the batches that the view would keep, if those are large for this store.
func (s *Store) Lighten() {
	if s.MemTableBytes() > max(int64(s.options.MemTableSize), s.cfg.CacheBytes/8) {
		s.flushBriefly()
	}
}

func (s *Store) flushBriefly() {
	s.pacer.hurrying(func() {
		flushed, err := s.db.AsyncFlush()
		s.check(err)
		select {
		case <-flushed:
		case <-time.After(longestWay):
		}
	})
}
