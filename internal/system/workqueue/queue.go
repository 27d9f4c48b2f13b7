// Package workqueue hands work to other goroutines while waking as few of them as it can.
//
// Its queues never block a producer, so their users must bound what they push.
package workqueue

import (
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Queue hands items to one consumer, which takes all that have gathered at once.
// It is safe for concurrent use.
type Queue[T any] struct {
	ready chan struct{} // has a token if there may be items
	woken atomic.Bool   // since the last take began
	call  func()        // has the consumer come

	mu    sync.Mutex
	items []T
}

// New returns an empty queue.
func New[T any]() *Queue[T] {
	q := &Queue[T]{ready: make(chan struct{}, 1)}
	q.call = func() { wait.Signal(q.ready) }
	return q
}

// Ready has a token if there may be items.
func (q *Queue[T]) Ready() <-chan struct{} { return q.ready }

// Woken reports whether the consumer has been asked for since the last [Queue.Take] began.
func (q *Queue[T]) Woken() bool { return q.woken.Load() }

// WakeAgain repeats a request for the consumer, if that has yet to take the items.
func (q *Queue[T]) WakeAgain() {
	if q.woken.Load() {
		q.call()
	}
}

// Intercept replaces how the consumer is asked for. wrap is given the function that signals [Queue.Ready].
// It must be called before the queue is shared.
func (q *Queue[T]) Intercept(wrap func(signal func()) func()) { q.call = wrap(q.call) }

// Push adds items, and has the consumer come for them.
func (q *Queue[T]) Push(items ...T) {
	q.PushQuietly(items...)
	q.Wake()
}

// PushQuietly adds items that can wait until the consumer comes for some other reason.
func (q *Queue[T]) PushQuietly(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, items...)
}

// Wake has the consumer come for the items that are there now.
func (q *Queue[T]) Wake() {
	if !q.woken.Swap(true) {
		q.call()
	}
}

// Take returns the items, and reuses the slice that it returned last time.
func (q *Queue[T]) Take(last []T) []T {
	clear(last)
	q.woken.Store(false)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = last[:0]
	return items
}
