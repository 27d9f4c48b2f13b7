package ration

import "time"

const (
	// A stall is a wait that long. One within stallsApart of the last is the same trouble, and one after stallsTogether is chance.
	stall                       = 50 * time.Millisecond
	stallsApart, stallsTogether = 500 * time.Millisecond, 10 * time.Second
	calmPerLevel                = 30 * time.Second
	highestLevel                = 3
)

// stalls notices a disk that keeps stopping, whatever the cause. It has no clock.
type stalls struct {
	last  time.Time
	level int // as of last
}

// note takes a write that has just ended.
func (s *stalls) note(now time.Time, took time.Duration) {
	since := now.Sub(s.last)
	if took < stall || since < stallsApart {
		return
	}
	if s.level = s.levelAt(now); since < stallsTogether || s.level > 0 {
		s.level = min(s.level+1, highestLevel)
	}
	s.last = now
}

// levelAt rises with repeated stalls, and falls without them.
func (s *stalls) levelAt(now time.Time) int {
	return max(s.level-int(now.Sub(s.last)/calmPerLevel), 0)
}
