package memory

import (
	"runtime"
	"sync"
)

// Shelf keeps large things for reuse, until they have lain unused through a garbage collection. The zero value is ready.
// A [sync.Pool] hides one thing in each core's private place, so it may hold many more than were ever in use at once.
type Shelf[T any] struct {
	mu    sync.Mutex
	items []*T
	idle  int  // so many at the bottom have not been taken since the last collection
	aging bool // the next collection will call age
}

// Get returns the thing that was put last, or else a new one.
func (s *Shelf[T]) Get() *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.items) - 1
	if last < 0 {
		return new(T)
	}
	item := s.items[last]
	s.items[last] = nil
	s.items, s.idle = s.items[:last], min(s.idle, last)
	return item
}

// Put gives up a thing.
func (s *Shelf[T]) Put(item *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append(s.items, item)
	if !s.aging {
		s.ageLater()
	}
}

func (s *Shelf[T]) ageLater() {
	s.aging = true
	runtime.AddCleanup(new(*T), (*Shelf[T]).age, s)
}

func (s *Shelf[T]) age() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append([]*T(nil), s.items[s.idle:]...)
	s.idle, s.aging = len(s.items), false
	if s.idle > 0 {
		s.ageLater()
	}
}
