package route

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// A command that fails sooner than silentAfter has been refused, or has met an election.
	silentAfter = 2 * time.Second
	// silenceLasts is how long a silence is remembered when no further command fails.
	silenceLasts = 10 * time.Second
)

// silences has the ranges that have left a command unanswered, and have answered none since.
type silences struct {
	recent atomic.Bool // of is not empty, so answers need the lock

	mu   sync.Mutex
	of   map[base.RangeID]silence
	last time.Time // of any failure
}

type silence struct {
	first, last time.Time // when commands failed
	// stuck says that a command which began after the first had failed has failed too. A range that is only slow answers some.
	stuck bool
}

func (s *silences) failed(id base.RangeID, began time.Time) {
	now := time.Now()
	if now.Sub(began) < silentAfter {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.of[id]
	if now.Sub(known.last) > silenceLasts {
		known = silence{first: now}
	}
	if s.of == nil {
		s.of = map[base.RangeID]silence{}
	}
	s.of[id], s.last = silence{known.first, now, known.stuck || !began.Before(known.first)}, now
	s.recent.Store(true)
}

func (s *silences) answered(id base.RangeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.of, id)
	if len(s.of) == 0 || time.Since(s.last) > silenceLasts {
		s.of = nil
		s.recent.Store(false)
	}
}

// noteOutcome follows the commands that wait for Raft and for no other transaction.
func (r *Router) noteOutcome(c *call, began time.Time, err error) {
	if !c.begins || err == nil && !r.silences.recent.Load() {
		return
	}
	if entry, _ := r.Map.Find(c.Key); err == nil {
		r.silences.answered(entry.Descriptor.ID)
	} else {
		r.silences.failed(entry.Descriptor.ID, began)
	}
}

// Stuck reports whether a range has lately answered none of this node's commands, whatever the state of its nodes.
func (r *Router) Stuck(id base.RangeID) bool {
	s := &r.silences
	if !s.recent.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.of[id].stuck && time.Since(s.of[id].last) <= silenceLasts
}
