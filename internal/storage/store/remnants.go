package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A remnant is what an excision has left in use of a file. The whole file stays on the disk for it, with the deleted values.
// The manifest says which files those are, so they need no mark to be found after a restart.

// remnants returns the first key of each.
func (s *Store) remnants() (firsts []statemachine.Interval) {
	levels, err := s.db.SSTables()
	s.check(err)
	for _, table := range slices.Concat(levels...) {
		if table.Virtual {
			first := string(table.Smallest.UserKey)
			firsts = append(firsts, statemachine.Interval{Start: first, End: first + "\x00"})
		}
	}
	return firsts
}

// oweRemnants has each remnant rewritten, once the disk has room for that.
func (r *reclaimer) oweRemnants() {
	if r.store.cfg.Damaged {
		return
	}
	for _, first := range r.store.remnants() {
		if !r.hasRoomFor(1) {
			r.nudge() // nothing says when room comes back
			return
		}
		if owed := (shred{Interval: first}); !slices.Contains(r.owed, owed) {
			r.store.touch(first.Start)
			r.waiting, r.owed = append(r.waiting, first), append(r.owed, owed)
		}
	}
}

// touch writes a key as it is, so that a compaction of it rewrites every file that spans it.
// With nothing above it, Pebble would only move a file to a lower level, or leave it in the lowest.
func (s *Store) touch(key string) {
	s.watch.during(statemachine.Interval{}, func() { s.load(key) /* so that no commit waits for the disk */ }, func(func(statemachine.Interval) bool) {
		value, closer, err := s.db.Get([]byte(key))
		if errors.Is(err, pebble.ErrNotFound) {
			s.check(s.db.Delete([]byte(key), pebble.NoSync))
			return
		}
		s.check(err)
		s.check(errors.Join(s.db.Set([]byte(key), value, pebble.NoSync), closer.Close()))
	})
}
