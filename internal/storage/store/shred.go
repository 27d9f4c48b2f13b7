package store

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// shredMarksSince is the version from which a shred has a mark.
const shredMarksSince base.Version = 5

// shred is an interval whose records have been overwritten, and whose former values must leave the disk.
// No file shows that, so a mark is written with the last of those writes, and deleted after the compaction.
type shred struct {
	statemachine.Interval
	mark string // its key, which is empty before version 5
}

func (s *Store) newShred(in statemachine.Interval) shred {
	if s.cfg.Version == nil || s.cfg.Version() < shredMarksSince {
		return shred{Interval: in}
	}
	return shred{in, statemachine.ShredSpace + rand.Text()}
}

func (s *Store) markShreds(batch *pebble.Batch, shreds []shred) {
	for _, in := range shreds {
		if in.mark != "" {
			s.check(batch.Set([]byte(in.mark), append(binary.BigEndian.AppendUint32(nil, uint32(len(in.Start))), in.Start+in.End...), nil))
		}
	}
}

// markedShreds returns those that an earlier run did not finish, as far as they can be read.
func (s *Store) markedShreds() (shreds []shred) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(statemachine.ShredSpace), UpperBound: []byte(statemachine.ShredSpace + "\xff")})
	s.check(err)
	defer it.Close()
	for found := it.First(); found; found = it.Next() {
		split, keys := binary.BigEndian.Uint32(it.Value()), string(it.Value()[4:])
		shreds = append(shreds, shred{statemachine.Interval{Start: keys[:split], End: keys[split:]}, string(it.Key())})
	}
	return shreds
}

// TakeShredded reports whether any records have been shredded since it was last called.
func (s *Store) TakeShredded() bool { return s.reclaimer.shredded.Swap(false) }

// ShredDeletionsIf has each range deletion that passes a test compacted, however little that frees, whether it
// came earlier or comes later. The test replaces that of the last call, and is forgotten at a restart.
func (s *Store) ShredDeletionsIf(sensitive func(statemachine.Interval) bool) {
	if s.cfg.Damaged {
		return
	}
	s.reclaimer.sensitive.Store(&sensitive)
	if slices.ContainsFunc(slices.Concat(s.reclaimer.outstanding()), func(d deletion) bool { return sensitive(d.Interval) }) {
		s.reclaimer.nudge()
	}
}

func (r *reclaimer) isSensitive(deleted statemachine.Interval) bool {
	sensitive := r.sensitive.Load()
	return sensitive != nil && (*sensitive)(deleted)
}

// ShredStates has the earlier copies of the replicas' states compacted away. They have the rows of the transactions that were then prepared.
// It is forgotten at a restart.
func (s *Store) ShredStates() {
	if !s.cfg.Damaged {
		s.reclaimer.owe(shred{Interval: spaceOf(statemachine.StateSpace[0])}, shred{Interval: spaceOf(statemachine.SpareSpace[0])})
	}
}

func (r *reclaimer) shred(shreds []shred) {
	if len(shreds) > 0 {
		r.owe(shreds...)
		r.shredded.Store(true)
	}
}

func (r *reclaimer) owe(shreds ...shred) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, in := range shreds {
		r.fresh, r.shreds = append(r.fresh, in.Interval), append(r.shreds, in)
	}
	r.nudge()
}

// forgetShreds follows the compaction or the excision of a stretch.
func (r *reclaimer) forgetShreds(s stretch) {
	for _, in := range r.owed {
		if s.covers(in) && in.mark != "" {
			r.store.check(r.store.db.Delete([]byte(in.mark), pebble.NoSync))
		}
	}
	r.owed = slices.DeleteFunc(r.owed, s.covers)
	if !isHeld(s.Start) && slices.ContainsFunc(s.deleted, r.isSensitive) {
		r.store.ShredStates() // for that of the replica whose rows these were
	}
}
