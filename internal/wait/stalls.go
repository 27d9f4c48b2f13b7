package wait

import (
	"sync"
	"time"
)

const (
	// A stall is a wait that long. One within stallsApart of the last is the same trouble, and one after stallsTogether is chance.
	stall                       = 50 * time.Millisecond
	stallsApart, stallsTogether = 500 * time.Millisecond, 10 * time.Second
	calmPerLevel                = 30 * time.Second
	highestLevel                = 3
)

// Stalls notices a disk that is rationed, as cloud disks are: it is quick until its allowance is spent,
// and then stops. Its zero value is ready, and it is safe for concurrent use.
type Stalls struct {
	mu    sync.Mutex
	last  time.Time
	level int // as of last
}

// Note says how long one small write took.
func (s *Stalls) Note(now time.Time, took time.Duration) {
	if took < stall {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	since := now.Sub(s.last)
	if since < stallsApart {
		return
	}
	if s.level = s.levelAt(now); since < stallsTogether || s.level > 0 {
		s.level = min(s.level+1, highestLevel)
	}
	s.last = now
}

// Level returns how many times the pace of writing should be halved. It rises with repeated stalls, and falls without them.
func (s *Stalls) Level(now time.Time) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.levelAt(now)
}

func (s *Stalls) levelAt(now time.Time) int { return max(s.level-int(now.Sub(s.last)/calmPerLevel), 0) }
