package txn

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// seniorsKept is the least number of unfinished transactions whose ages a node remembers.
const seniorsKept = 1 << 14

// seniority keeps the ages of repeatable transactions that have ended here with no outcome.
// If each repeat began as the youngest, a client with less patience than a key's line takes would never be served.
type seniority struct {
	mu           sync.Mutex
	newer, older map[string]ranges.Age
}

// keep notes a copy's age, unless an older copy's is known.
func (s *seniority) keep(repeat string, age ranges.Age) {
	age = s.take(repeat, age)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || len(s.newer) >= seniorsKept {
		s.newer, s.older = map[string]ranges.Age{}, s.newer
	}
	s.newer[repeat] = age
}

// take returns the age of an earlier copy, or else the given one. It forgets that age, since two copies with one would wait for each other.
func (s *seniority) take(repeat string, age ranges.Age) ranges.Age {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ages := range [...]map[string]ranges.Age{s.newer, s.older} {
		if earlier, ok := ages[repeat]; ok {
			age = min(age, earlier)
			delete(ages, repeat)
		}
	}
	return age
}
