package store

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// cursorLife bounds how long a cursor keeps the files that compactions have replaced.
const cursorLife = time.Second

// cursor reads one replica's rows from the database's files. An ordinary lookup first searches the memtables,
// which seldom have a row that the cache lacks, and then opens a file on each level. A cursor skips
// the memtables, and stays open, so that it mostly has the right files and their indexes at hand.
type cursor struct {
	store *Store

	mu      sync.Mutex
	iter    *pebble.Iterator // nil while it is closed
	flushed uint64           // as of its opening
	key     []byte
}

// load returns a committed row, or nil.
func (c *cursor) load(key string) []byte {
	s := c.store
	needs := s.fresh.needs(key)
	if needs > s.fresh.flushed.Load() || !c.mu.TryLock() {
		return s.load(key)
	}
	defer c.mu.Unlock()
	if c.iter == nil {
		c.open()
	}
	if needs > c.flushed {
		return s.load(key)
	}
	c.key = append(c.key[:0], key...)
	if !c.iter.SeekPrefixGE(c.key) {
		s.check(c.iter.Error())
		return nil
	}
	value, err := valueAt(c.iter)
	s.check(err)
	return bytes.Clone(value)
}

func (c *cursor) open() {
	s := c.store
	c.flushed = s.fresh.flushed.Load()
	var err error
	c.iter, err = s.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	s.check(err)
	turned := s.rotation.done()
	s.background.Go(func() {
		select {
		case <-time.After(cursorLife):
		case <-turned:
		case <-s.running.Done():
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		s.check(c.iter.Close())
		c.iter = nil
	})
}
