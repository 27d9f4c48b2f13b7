package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/machine"
)

// get returns a committed record, or nil. The two kinds that live traffic asks for seldom reach the database.
func (s *Store) get(key string) []byte {
	switch {
	case key[:1] == machine.RowSpace:
		return s.rows.get(key, s.load)
	case key[:1] == machine.RepeatSpace && !s.repeats.mayHave(key):
		return nil
	}
	return s.load(key)
}

func (s *Store) load(key string) []byte {
	value, closer, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	s.check(err)
	defer closer.Close()
	return bytes.Clone(value)
}

// committed tells the row cache and the filter of a batch that the database has taken.
func (s *Store) committed(cleared []machine.Interval, writes []keyedWrite) {
	rows := spaceOf(machine.RowSpace[0])
	for _, in := range cleared {
		if in.Start < rows.End && rows.Start < in.End {
			s.rows.void(in)
		}
	}
	var outcomes []uint64
	for _, w := range writes {
		switch w.key[:1] {
		case machine.RowSpace:
			s.rows.set(w.key, w.value)
		case machine.RepeatSpace:
			outcomes = append(outcomes, s.repeats.hash(w.key))
		}
	}
	s.repeats.add(outcomes)
}

// spaceOf returns the interval of all records of one kind.
func spaceOf(space byte) machine.Interval {
	return machine.Interval{Start: string(space), End: string(space + 1)}
}
