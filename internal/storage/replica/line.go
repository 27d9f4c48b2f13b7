package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// shortWait is about ten times what it costs to wake a goroutine.
const shortWait = 250 * time.Microsecond

// line hands items to several consumers, one at a time and in order. Unlike a channel, it never blocks a producer.
// While one consumer is at work, it wakes another only if an item would otherwise wait for over shortWait.
type line[T any] struct {
	ready chan struct{} // has a token if another consumer is wanted

	mu      sync.Mutex
	items   []T
	head    int           // the items before it have been taken
	working int           // consumers that have an item
	movedAt time.Time     // when one was last taken
	usual   time.Duration // from then until a consumer comes for the next
}

func newLine[T any]() *line[T] { return &line[T]{ready: make(chan struct{}, 1)} }

func (l *line[T]) push(item T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, item)
	l.callIfNeeded()
}

// check is for the producer to call now and then, since all consumers may be stuck at their items.
func (l *line[T]) check() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callIfNeeded()
}

func (l *line[T]) callIfNeeded() {
	waiting := time.Duration(len(l.items) - l.head)
	if waiting > 0 && (l.working == 0 || waiting*l.usual > shortWait || time.Since(l.movedAt) > shortWait) {
		wait.Signal(l.ready)
	}
}

// next waits for an item. It reports false once ctx has ended.
func (l *line[T]) next(ctx context.Context) (item T, ok bool) {
	for back := true; ctx.Err() == nil; back = false {
		if item, ok = l.pop(back); ok {
			return item, true
		}
		select {
		case <-l.ready:
		case <-ctx.Done():
		}
	}
	return item, false
}

// pop is told whether its consumer may be back from another item.
func (l *line[T]) pop(back bool) (item T, ok bool) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if back && l.working > 0 {
		l.working--
		l.usual += (min(now.Sub(l.movedAt), 4*shortWait) - l.usual) / 8
	}
	if l.head == len(l.items) {
		return item, false
	}
	item, l.items[l.head] = l.items[l.head], item
	if l.head++; 2*l.head >= len(l.items) {
		l.items, l.head = slices.Delete(l.items, 0, l.head), 0
	}
	l.working, l.movedAt = l.working+1, now
	l.callIfNeeded()
	return item, true
}
