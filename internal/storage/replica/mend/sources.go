package mend

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// source knows some of a range's records as of one entry.
type source interface {
	read(in statemachine.Interval) peerview.Excerpt
	get(key string) (value []byte, known bool)
}

// nothing is a source that knows none.
type nothing struct{}

func (nothing) read(in statemachine.Interval) peerview.Excerpt { return peerview.NewExcerpt(in) }
func (nothing) get(string) ([]byte, bool)                      { return nil, false }

// either knows all that two sources of the same entry do. It asks the second only where the first has a hole.
type either struct{ first, second source }

func (s either) get(key string) ([]byte, bool) {
	if value, known := s.first.get(key); known {
		return value, true
	}
	return s.second.get(key)
}

func (s either) read(in statemachine.Interval) peerview.Excerpt {
	return fill(s.first.read(in), s.second)
}

// fill adds what a source knows of an excerpt's holes, in which all of its unknown keys must lie.
func fill(e peerview.Excerpt, from source) peerview.Excerpt {
	filled := peerview.NewExcerpt()
	for _, hole := range e.Holes {
		found := from.read(hole)
		maps.Copy(filled.Known, found.Known)
		maps.Copy(filled.Unknown, found.Unknown)
		filled.Holes = append(filled.Holes, found.Holes...)
	}
	for key := range e.Unknown {
		if _, known := filled.Known[key]; !known && covers(filled.Holes, key) {
			filled.Unknown[key] = true
		}
	}
	for key, value := range e.Known {
		filled.Known[key] = value
		delete(filled.Unknown, key)
	}
	return filled
}

func covers(intervals []statemachine.Interval, key string) bool {
	return slices.ContainsFunc(intervals, func(in statemachine.Interval) bool { return in.Contains(key) })
}

// traced is a source that has been brought to a later entry. It is the [statemachine.Store] of its trace.
type traced struct {
	before  source
	trace   statemachine.Trace
	written map[string][]byte
	cleared []statemachine.Interval
	asked   map[string]lookedUp // of before, which is mostly on another node
}

type lookedUp struct {
	value []byte
	known bool
}

func newTraced(before source) *traced {
	return &traced{before: before, written: map[string][]byte{}, asked: map[string]lookedUp{}}
}

func (s *traced) get(key string) ([]byte, bool) {
	if s.trace.IsTainted(key) {
		return nil, false
	}
	return s.stored(key)
}

func (s *traced) read(in statemachine.Interval) peerview.Excerpt {
	tainted, known := s.trace.TaintedIn(in)
	if !known {
		return nothing{}.read(in)
	}
	e := s.before.read(in)
	for key := range e.Known {
		if covers(s.cleared, key) {
			e.Known[key] = nil
		}
	}
	for key, value := range s.written {
		if in.Contains(key) {
			e.Known[key] = value
			delete(e.Unknown, key)
		}
	}
	for _, key := range tainted {
		e.Unknown[key] = true
		delete(e.Known, key)
	}
	return e
}

// stored is get without the trace's taints.
func (s *traced) stored(key string) ([]byte, bool) {
	if value, written := s.written[key]; written || covers(s.cleared, key) {
		return value, true
	}
	found, asked := s.asked[key]
	if !asked {
		found.value, found.known = s.before.get(key)
		s.asked[key] = found
	}
	return found.value, found.known
}

func (s *traced) Get(key string) []byte {
	value, _ := s.stored(key)
	return value
}

func (s *traced) Scan(_, _ string, _ func(key, value []byte) bool) {}
func (s *traced) Set(key string, value []byte)                     { s.written[key] = value }
func (s *traced) Delete(key string)                                { s.written[key] = nil }

func (s *traced) DeleteRange(start, end string) {
	in := statemachine.Interval{Start: start, End: end}
	s.cleared = append(s.cleared, in)
	maps.DeleteFunc(s.written, func(key string, _ []byte) bool { return in.Contains(key) })
}
