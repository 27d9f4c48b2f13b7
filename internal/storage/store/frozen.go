package store

import "github.com/cockroachdb/pebble/v2"

// Frozen looks records up as they were at one moment. A [View] reads every file that may have a key, but
// this stops at the newest that does, so it finds what has been written over a bad block.
type Frozen struct {
	store    *Store
	snapshot *pebble.Snapshot
}

// Freeze keeps compactions from dropping what is replaced until the result is closed.
func (s *Store) Freeze() *Frozen { return &Frozen{s, s.db.NewSnapshot()} }

// Get returns a record or nil. It fails only for a bad block of a store that is known to be damaged.
func (f *Frozen) Get(key string) ([]byte, error) { return f.store.tryLoadFrom(f.snapshot, key) }

// Close releases it.
func (f *Frozen) Close() { f.store.check(f.snapshot.Close()) }
