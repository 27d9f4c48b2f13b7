package store

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// sparesSince is the version from which a store keeps spares.
const sparesSince base.Version = 5

// A replica's state has its locks and its prepared writes, which nothing else can supply, and the states of many replicas share a block.
// So from version 5, each record of a state has a spare, which is of another kind and therefore in another file. Every batch and every
// import changes both together. A store has either no spares or all of them.

// spares says which of those it is.
type spares struct {
	found   sync.Once
	kept    atomic.Bool
	copying sync.RWMutex // shared by commits
}

// SpareOf returns the key of the spare of a state's record.
func SpareOf(key string) string { return statemachine.SpareSpace + key[len(statemachine.StateSpace):] }

func isState(key string) bool { return strings.HasPrefix(key, statemachine.StateSpace) }

func (s *Store) hasSpares() bool {
	s.spares.found.Do(func() {
		levels, err := s.db.SSTables()
		s.check(err)
		s.spares.kept.Store(slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
			return strings.HasPrefix(boundsOf(t).Start, statemachine.SpareSpace)
		}))
	})
	return s.spares.kept.Load()
}

// withSpares adds to some deletions those of their spares.
func withSpares(deleted []statemachine.Interval) []statemachine.Interval {
	all := slices.Clip(deleted)
	for _, in := range deleted {
		if isState(in.Start) && isState(in.End) {
			all = append(all, statemachine.Interval{Start: SpareOf(in.Start), End: SpareOf(in.End)})
		}
	}
	return all
}

// commitWithSpares commits a batch that has some deletions and then some writes.
func (s *Store) commitWithSpares(batch *pebble.Batch, deleted []statemachine.Interval, writes []keyedWrite) {
	s.spares.copying.RLock()
	defer s.spares.copying.RUnlock()
	if s.hasSpares() {
		for _, in := range withSpares(deleted)[len(deleted):] {
			s.check(batch.DeleteRange([]byte(in.Start), []byte(in.End), nil))
		}
		for _, w := range writes {
			switch {
			case !isState(w.key):
			case w.value == nil:
				s.check(batch.Delete([]byte(SpareOf(w.key)), nil))
			default:
				s.check(batch.Set([]byte(SpareOf(w.key)), w.value, nil))
			}
		}
	}
	s.watch.commit(writes, func() { s.check(batch.Commit(pebble.NoSync)) })
}

// KeepSpares begins to keep spares, if the version allows that. It fails if the disk is full.
func (s *Store) KeepSpares() error {
	if s.cfg.Version == nil || s.cfg.Version() < sparesSince || s.hasSpares() {
		return nil
	}
	return s.copyStates()
}

// RenewBadSpares replaces the spares of a damaged store, if they have a bad block.
func (s *Store) RenewBadSpares() error {
	if err := s.ScrubWithin(spaceOf(statemachine.SpareSpace[0])); !IsCorrupt(err) {
		return err
	}
	return s.copyStates()
}

func (s *Store) copyStates() (failure error) {
	s.spares.copying.Lock()
	defer s.spares.copying.Unlock()
	files, view, states := s.NewImport(), s.View(), spaceOf(statemachine.StateSpace[0])
	defer view.Close()
	defer files.Discard()
	err := view.TryScan(states.Start, states.End, func(key, value []byte) bool {
		failure = files.Set([]byte(SpareOf(string(key))), value)
		return failure == nil
	})
	if err := errors.Join(err, failure, files.Finish()); err != nil {
		return err
	}
	if len(files.paths) > 0 {
		files.ReplaceSpace(statemachine.SpareSpace[0])
	}
	s.spares.kept.Store(true)
	return nil
}

// addSpares adds those of the states that an import has had so far.
func (im *Import) addSpares() error {
	owed := im.states
	im.states = nil
	for _, r := range owed {
		if err := im.set([]byte(SpareOf(r.Key)), r.Value); err != nil {
			return err
		}
	}
	return nil
}
