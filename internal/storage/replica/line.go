package replica

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// line hands items to several consumers, one at a time and in order. Unlike a channel, it never blocks a producer.
type line[T any] struct {
	ready chan struct{} // has a token if there may be items

	mu    sync.Mutex
	items []T
}

func newLine[T any]() *line[T] { return &line[T]{ready: make(chan struct{}, 1)} }

func (l *line[T]) push(item T) {
	l.mu.Lock()
	l.items = append(l.items, item)
	l.mu.Unlock()
	wait.Signal(l.ready)
}

// next waits for an item. It reports false once ctx has ended.
func (l *line[T]) next(ctx context.Context) (item T, ok bool) {
	for ctx.Err() == nil {
		if item, ok = l.pop(); ok {
			return item, true
		}
		select {
		case <-l.ready:
		case <-ctx.Done():
		}
	}
	return item, false
}

func (l *line[T]) pop() (item T, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.items) == 0 {
		return item, false
	}
	item, l.items[0] = l.items[0], item
	if l.items = l.items[1:]; len(l.items) > 0 {
		wait.Signal(l.ready) // for the next consumer
	}
	return item, true
}
