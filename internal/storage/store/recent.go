package store

import (
	"maps"
	"sync"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	recentBytes = 32 << 20
	// noteOverhead is about what a remembered key, interval or commit takes besides its text.
	noteOverhead = 64
)

// Moment counts the commits to a damaged store since it was opened.
type Moment uint64

// recent remembers which records the latest commits to a damaged store have changed. A scan cannot tell that where a bad block lies beneath them.
type recent struct {
	mu        sync.Mutex
	forgotten Moment // so many commits came before those that are kept
	commits   []noted
	bytes     int
}

type noted struct {
	cleared []statemachine.Interval
	keys    []notedKey
	bytes   int
}

type notedKey struct {
	key     string
	deleted bool
}

func (r *recent) note(cleared []statemachine.Interval, writes []keyedWrite, limit int) {
	c := noted{cleared: cleared, keys: make([]notedKey, len(writes)), bytes: noteOverhead}
	for _, in := range cleared {
		c.bytes += noteOverhead + len(in.Start) + len(in.End)
	}
	for i, w := range writes {
		c.keys[i], c.bytes = notedKey{w.key, w.value == nil}, c.bytes+noteOverhead+len(w.key)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.commits, r.bytes = append(r.commits, c), r.bytes+c.bytes; r.bytes > limit; r.forgotten++ {
		r.bytes -= r.commits[0].bytes
		r.commits[0], r.commits = noted{}, r.commits[1:]
	}
}

// Remembered returns the first and the last moment between which [Store.Changes] knows all. The last is now.
func (s *Store) Remembered() (first, last Moment) {
	r := &s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.forgotten, r.forgotten + Moment(len(r.commits))
}

// Changes is what some commits have done to an interval.
type Changes struct {
	Cleared []statemachine.Interval
	Written map[string]bool // after any clearing of the key: true if it was last set, and false if it was deleted
}

// Changes returns what buffers have committed to an interval between two moments, if the store is damaged and still knows. Imports are left out.
func (s *Store) Changes(in statemachine.Interval, from, to Moment) (_ Changes, known bool) {
	r := &s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	if !s.cfg.Damaged || from < r.forgotten {
		return Changes{}, false
	}
	changes := Changes{Written: map[string]bool{}}
	for _, c := range r.commits[from-r.forgotten : to-r.forgotten] {
		for _, cleared := range c.cleared {
			if part := (statemachine.Interval{Start: max(in.Start, cleared.Start), End: min(in.End, cleared.End)}); part.Start < part.End {
				changes.Cleared = append(changes.Cleared, part)
				maps.DeleteFunc(changes.Written, func(key string, _ bool) bool { return part.Start <= key && key < part.End })
			}
		}
		for _, k := range c.keys {
			if in.Start <= k.key && k.key < in.End {
				changes.Written[k.key] = !k.deleted
			}
		}
	}
	return changes, true
}
