package replica

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// queue hands items to one consumer, which takes all that have gathered at once.
// It never blocks a producer; what it holds is bounded by Raft's flow control.
type queue[T any] struct {
	ready chan struct{} // has a token if there may be items

	mu    sync.Mutex
	items []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(items ...T) {
	q.mu.Lock()
	wake := len(q.items) == 0
	q.items = append(q.items, items...)
	q.mu.Unlock()
	if wake {
		wait.Signal(q.ready)
	}
}

// take returns the items, and reuses the slice that it returned last time.
func (q *queue[T]) take(last []T) []T {
	clear(last)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = last[:0]
	return items
}
