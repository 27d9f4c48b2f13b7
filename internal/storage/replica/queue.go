package replica

import (
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// queue hands items to one consumer, which takes all that have gathered at once.
// It never blocks a producer; what it holds is bounded by Raft's flow control.
type queue[T any] struct {
	ready chan struct{} // has a token if there may be items
	woken atomic.Bool   // since the last take began
	call  func()        // has the consumer come

	mu    sync.Mutex
	items []T
}

func newQueue[T any]() *queue[T] {
	q := &queue[T]{ready: make(chan struct{}, 1)}
	q.call = func() { wait.Signal(q.ready) }
	return q
}

func (q *queue[T]) push(items ...T) {
	q.pushQuietly(items...)
	q.wake()
}

// pushQuietly adds items that can wait until the consumer comes for some other reason.
func (q *queue[T]) pushQuietly(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, items...)
}

// wake has the consumer come for the items that are there now.
func (q *queue[T]) wake() {
	if !q.woken.Swap(true) {
		q.call()
	}
}

// take returns the items, and reuses the slice that it returned last time.
func (q *queue[T]) take(last []T) []T {
	clear(last)
	q.woken.Store(false)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = last[:0]
	return items
}
