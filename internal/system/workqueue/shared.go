package workqueue

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// shortWait is about ten times what it costs to wake a goroutine.
const shortWait = 250 * time.Microsecond

// Shared hands items to several consumers, one at a time and in order. Unlike a channel, it never blocks a producer.
// While one consumer is at work, it wakes another only if an item would otherwise wait for over shortWait.
type Shared[T any] struct {
	ready chan struct{} // has a token if another consumer is wanted

	mu      sync.Mutex
	items   []T
	head    int           // the items before it have been taken
	working int           // consumers that have an item
	movedAt time.Time     // when one was last taken
	usual   time.Duration // that a consumer has an item for

	worked    time.Duration // by all consumers together, and not yet put down to an item
	countedAt time.Time
}

// NewShared returns an empty queue.
func NewShared[T any]() *Shared[T] { return &Shared[T]{ready: make(chan struct{}, 1)} }

// Push adds an item.
func (q *Shared[T]) Push(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, item)
	q.callIfNeeded()
}

// Check is for the producer to call now and then, since all consumers may be stuck at their items.
func (q *Shared[T]) Check() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.callIfNeeded()
}

func (q *Shared[T]) callIfNeeded() {
	waiting := time.Duration(len(q.items) - q.head)
	if waiting > 0 && (q.working == 0 || waiting*q.usual > shortWait || time.Since(q.movedAt) > shortWait) {
		wait.Signal(q.ready)
	}
}

// Next waits for an item. It reports false once ctx has ended.
func (q *Shared[T]) Next(ctx context.Context) (item T, ok bool) {
	for back := true; ctx.Err() == nil; back = false {
		if item, ok = q.pop(back); ok {
			return item, true
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
		}
	}
	return item, false
}

// pop is told whether its consumer may be back from another item.
func (q *Shared[T]) pop(back bool) (item T, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.worked, q.countedAt = q.worked+time.Duration(q.working)*now.Sub(q.countedAt), now
	if back && q.working > 0 {
		took := min(q.worked, 4*shortWait)
		q.working, q.worked = q.working-1, min(q.worked-took, time.Duration(q.working-1)*4*shortWait)
		q.usual += (took - q.usual) / 8
	}
	if q.head == len(q.items) {
		return item, false
	}
	item, q.items[q.head] = q.items[q.head], item
	q.head++
	if 2*q.head >= len(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	q.working, q.movedAt = q.working+1, now
	q.callIfNeeded()
	return item, true
}
