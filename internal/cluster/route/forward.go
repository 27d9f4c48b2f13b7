package route

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// readsPerRange is how many of one node's reads may be on their way to a range.
const readsPerRange = 32

// forwarder bounds the reads that this node has sent to each range.
//
// When a leader is slow, its clients turn to the other nodes, and every node's retries would then keep it slow.
// So further reads wait here, and those of one key share a request. They join only one that has yet to be sent,
// whose answer is therefore as fresh as their own would have been.
type forwarder struct {
	mu    sync.Mutex
	lanes map[base.RangeID]*lane
}

type lane struct {
	sent    int
	waiting []*sharedRead // oldest first
	byKey   map[base.Key]*sharedRead
}

// found is the outcome of a read.
type found struct {
	Reading
	err error
}

type sharedRead struct {
	key     base.Key
	readers int // that still wait; guarded by the forwarder's mu
	done    chan struct{}
	found
}

// read calls fetch for a key, now or once the range has room, unless ctx ends first.
// A read that has to wait for room gives up after readPatience, as fetch does by itself.
func (f *forwarder) read(ctx context.Context, id base.RangeID, key base.Key, fetch func(base.Key) found) found {
	shared := f.enter(id, key)
	if shared == nil {
		defer f.leave(id, fetch)
		return fetch(key)
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	select {
	case <-shared.done:
		return shared.found
	case <-ctx.Done():
		f.mu.Lock()
		defer f.mu.Unlock()
		shared.readers--
		return found{err: ctx.Err()}
	}
}

// enter returns the read to wait for, or nil if the caller may send its own.
func (f *forwarder) enter(id base.RangeID, key base.Key) *sharedRead {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.lanes[id]
	if l == nil {
		l = &lane{}
		f.lanes[id] = l
	}
	if l.sent < readsPerRange {
		l.sent++
		return nil
	}
	shared := l.byKey[key]
	if shared == nil {
		if l.byKey == nil {
			l.byKey = map[base.Key]*sharedRead{}
		}
		shared = &sharedRead{key: key, done: make(chan struct{})}
		l.waiting, l.byKey[key] = append(l.waiting, shared), shared
	}
	shared.readers++
	return shared
}

// leave gives the place of a finished read to the oldest waiting read that still has a caller.
func (f *forwarder) leave(id base.RangeID, fetch func(base.Key) found) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.lanes[id]
	for len(l.waiting) > 0 {
		next := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		if delete(l.byKey, next.key); next.readers > 0 {
			go func() {
				next.found = fetch(next.key)
				close(next.done)
				f.leave(id, fetch)
			}()
			return
		}
	}
	if l.sent--; l.sent == 0 {
		delete(f.lanes, id)
	}
}
