package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/machine"
)

// Buffer is one replica's [machine.Store]. It holds writes in memory until Commit, so that a hot
// row, or a counter, costs the database one write however often it has changed.
//
// Get may be called from any goroutine; the other methods belong to one at a time.
type Buffer struct {
	store *Store

	mu      sync.RWMutex      // held by the owner only to change the next two fields
	writes  map[string][]byte // a nil value is a deletion
	cleared []machine.Interval
	bytes   int
}

// NewBuffer returns an empty buffer.
func (s *Store) NewBuffer() *Buffer { return &Buffer{store: s, writes: map[string][]byte{}} }

// Get implements [machine.Store].
func (b *Buffer) Get(key string) []byte {
	b.mu.RLock()
	value, buffered := b.writes[key]
	buffered = buffered || b.isCleared(key)
	b.mu.RUnlock()
	if buffered {
		return value
	}
	value, closer, err := b.store.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	b.store.check(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func (b *Buffer) isCleared(key string) bool {
	return slices.ContainsFunc(b.cleared, func(in machine.Interval) bool { return in.Start <= key && key < in.End })
}

// Set implements [machine.Store].
func (b *Buffer) Set(key string, value []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before := len(b.writes)
	if b.writes[key] = value; len(b.writes) > before {
		b.bytes += len(key) + len(value)
	}
}

// Delete implements [machine.Store].
func (b *Buffer) Delete(key string) { b.Set(key, nil) }

// DeleteRange implements [machine.Store].
func (b *Buffer) DeleteRange(start, end string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key := range b.writes {
		if start <= key && key < end {
			delete(b.writes, key)
		}
	}
	b.cleared = append(b.cleared, machine.Interval{Start: start, End: end})
}

type write struct {
	key   string
	value []byte
}

// sorted returns the buffered writes that keep accepts, in key order.
func (b *Buffer) sorted(keep func(key string) bool) []write {
	var writes []write
	for key, value := range b.writes {
		if keep(key) {
			writes = append(writes, write{key, value})
		}
	}
	slices.SortFunc(writes, func(a, b write) int { return strings.Compare(a.key, b.key) })
	return writes
}

// Scan implements [machine.Store].
func (b *Buffer) Scan(start, end string, yield func(key, value []byte) bool) {
	writes := b.sorted(func(key string) bool { return start <= key && key < end })
	more := true
	yieldWrite := func() {
		if w := writes[0]; w.value != nil {
			more = yield([]byte(w.key), w.value)
		}
		writes = writes[1:]
	}
	view := b.store.View()
	defer view.Close()
	view.Scan(start, end, func(key, value []byte) bool {
		for more && len(writes) > 0 && writes[0].key < string(key) {
			yieldWrite()
		}
		replaced := len(writes) > 0 && writes[0].key == string(key)
		if more && !replaced && (len(b.cleared) == 0 || !b.isCleared(string(key))) {
			more = yield(key, value)
		}
		return more
	})
	for more && len(writes) > 0 {
		yieldWrite()
	}
}

// Bytes returns roughly how much is buffered.
func (b *Buffer) Bytes() int { return b.bytes }

// Commit writes the buffer to the store as one batch. It is durable after the next flush.
func (b *Buffer) Commit() {
	s := b.store
	batch := s.db.NewBatchWithSize(b.bytes + 8*len(b.writes) + 1024)
	defer batch.Close()
	for _, in := range b.cleared {
		s.check(batch.DeleteRange([]byte(in.Start), []byte(in.End), nil))
	}
	for _, w := range b.sorted(func(string) bool { return true }) {
		if w.value == nil {
			s.check(batch.Delete([]byte(w.key), nil))
		} else {
			s.check(batch.Set([]byte(w.key), w.value, nil))
		}
	}
	s.check(batch.Commit(pebble.NoSync))

	b.mu.Lock()
	defer b.mu.Unlock()
	b.writes, b.cleared, b.bytes = map[string][]byte{}, nil, 0
}
