package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// cached returns a committed record, if that is known without the disk. It mostly
// is for rows and outcomes, which are the two kinds that live traffic asks for.
func (s *Store) cached(key string) (value []byte, known bool) {
	switch key[:1] {
	case statemachine.RowSpace:
		value = s.rows.get(key)
		return value, value != nil
	case statemachine.RepeatSpace:
		return nil, !s.repeats.mayHave(key)
	}
	return nil, false
}

func (s *Store) load(key string) []byte {
	value, err := s.tryLoad(key)
	s.check(err)
	return value
}

func (s *Store) tryLoad(key string) ([]byte, error) {
	value, err := s.tryLoadFrom(s.db, key)
	if err != nil && key[:1] == statemachine.RowSpace {
		if row := s.findPatched(key); row != nil {
			return row, nil
		}
	}
	return value, err
}

// tryLoadStored returns a record as the database has it.
func (s *Store) tryLoadStored(db pebble.Reader, key string) ([]byte, error) {
	value, closer, err := db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if s.onlyBadBlock(err) != nil {
		if s.filtersRuleOut(db, key) {
			return nil, nil
		}
		return s.tryScanFor(db, key)
	}
	defer closer.Close()
	if err := checkRow([]byte(key), value); err != nil {
		return nil, s.onlyBadBlock(err)
	}
	return bytes.Clone(value), nil
}

// filtersRuleOut reports whether a key has no record, by the filters of all files. An ordinary lookup leaves out those of the last level.
func (s *Store) filtersRuleOut(db pebble.Reader, key string) bool {
	iter, err := db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	s.check(err)
	found := iter.SeekPrefixGE([]byte(key))
	return s.onlyBadBlock(iter.Close()) == nil && !found
}

// tryScanFor finds a record without the files' filters, one of which may be the bad block.
func (s *Store) tryScanFor(db pebble.Reader, key string) (found []byte, _ error) {
	iter, err := db.NewIter(nil)
	s.check(err)
	err = scanWith(iter, key, key+"\x00", func(_, value []byte) bool { found = bytes.Clone(value); return false })
	return found, s.onlyBadBlock(errors.Join(err, iter.Close()))
}

// onlyBadBlock returns an error if it is the known damage. Any other fails the store.
func (s *Store) onlyBadBlock(err error) error {
	if !s.cfg.expects(err) {
		s.check(err)
	}
	return err
}

// committed updates the row cache and the filter of outcomes with a batch that the database has taken.
func (s *Store) committed(cleared []statemachine.Interval, writes []keyedWrite) {
	rows, next := spaceOf(statemachine.RowSpace[0]), s.nextSeqNum()
	for _, in := range cleared {
		if in.Start < rows.End && rows.Start < in.End {
			s.voidRows(in)
		}
	}
	var outcomes []uint64
	for _, w := range writes {
		switch w.key[:1] {
		case statemachine.RowSpace:
			s.fresh.noteWrite(w.key, next)
			s.rows.set(w.key, w.value)
		case statemachine.RepeatSpace:
			outcomes = append(outcomes, s.repeats.hash(w.key))
		}
	}
	s.repeats.add(outcomes)
}

// voidRows notes that any row of an interval may have changed in the database.
func (s *Store) voidRows(in statemachine.Interval) {
	raise(&s.fresh.all, s.nextSeqNum())
	s.rows.invalidate(in)
}

// spaceOf returns the interval of all records of one kind.
func spaceOf(space byte) statemachine.Interval {
	return statemachine.Interval{Start: string(space), End: string(space + 1)}
}
