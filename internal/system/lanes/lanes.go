// Package lanes bounds the reads that are on their way to each range, and to each of its keys.
//
// Further reads wait where that costs the range nothing, and those of one key share a fetch. They join only one that has yet
// to begin, whose answer is therefore as fresh as their own would have been. So the later a hot key's reads are, the less each costs.
package lanes

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/contain"
)

// These are the failures of a read that had to wait.
var (
	ErrCrowded = errors.New("too many reads are waiting for the row's range")
	ErrLate    = errors.New("earlier reads of the row's range were not answered in time")
)

// Limits apply to each lane.
type Limits struct {
	Fetches, FetchesOfKey int           // under way
	Waiting               int           // reads, beside those that made their own fetch
	Patience              time.Duration // of those
}

// Lanes has a lane for each range that is being read. It is ready once its limits are set.
type Lanes[K comparable, V any] struct {
	Limits
	shards [16]shard[K, V]
}

type shard[K comparable, V any] struct {
	mu    sync.Mutex
	lanes map[uint64]lane[K, V]
	keys  map[place[K]]keyState[K, V]
}

type place[K comparable] struct {
	lane uint64
	key  K
}

type lane[K comparable, V any] struct {
	fetches, waiting int
	ready            []*shared[K, V] // whose keys have room; oldest first
}

type keyState[K comparable, V any] struct {
	fetches int
	next    *shared[K, V]
}

// shared is a fetch for some reads that have had to wait.
type shared[K comparable, V any] struct {
	at      place[K]
	fetch   func(context.Context) (V, error)
	readers int                // that still wait; guarded by the shard's mu
	cancel  context.CancelFunc // set once it has begun; likewise

	done  chan struct{}
	value V
	err   error
}

// Read returns the result of a fetch of the key that began after the call. If it reports joined, other reads may have the same result.
// A fetch's context ends once no read waits for it.
func (ls *Lanes[K, V]) Read(ctx context.Context, lane uint64, key K, fetch func(context.Context) (V, error)) (value V, joined bool, err error) {
	at, sh := place[K]{lane, key}, &ls.shards[lane%uint64(len(ls.shards))]
	next, err := ls.enter(sh, at, fetch)
	if err != nil {
		return value, false, err
	} else if next == nil {
		defer ls.leave(sh, at)
		value, err = fetch(ctx)
		return value, false, err
	}
	defer sh.stopWaiting(next)
	select {
	case <-next.done:
		return next.value, true, next.err
	case <-time.After(ls.Patience):
		return value, false, ErrLate
	case <-ctx.Done():
		return value, true, ctx.Err()
	}
}

// enter returns the fetch to wait for, or nil if the caller may make its own.
func (ls *Lanes[K, V]) enter(sh *shard[K, V], at place[K], fetch func(context.Context) (V, error)) (*shared[K, V], error) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	l, k := sh.lanes[at.lane], sh.keys[at]
	switch {
	case l.fetches < ls.Fetches && k.fetches < ls.FetchesOfKey: // so no read of the key is waiting
		l.fetches++
		k.fetches++
		sh.store(at, l, k)
		return nil, nil
	case l.waiting >= ls.Waiting:
		return nil, ErrCrowded
	case k.next == nil:
		k.next = (&shared[K, V]{at: at, fetch: fetch, done: make(chan struct{})})
		if k.fetches < ls.FetchesOfKey {
			l.ready = append(l.ready, k.next)
		}
	}
	k.next.readers++
	l.waiting++
	sh.store(at, l, k)
	return k.next, nil
}

func (sh *shard[K, V]) stopWaiting(s *shared[K, V]) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	s.readers--
	if s.readers == 0 && s.cancel != nil {
		s.cancel()
	}
	l := sh.lanes[s.at.lane]
	l.waiting--
	sh.store(s.at, l, sh.keys[s.at])
}

// leave gives the place of a finished fetch to the oldest that is ready and still has a reader.
func (ls *Lanes[K, V]) leave(sh *shard[K, V], at place[K]) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	l, k := sh.lanes[at.lane], sh.keys[at]
	if k.next != nil && k.fetches == ls.FetchesOfKey {
		l.ready = append(l.ready, k.next)
	}
	l.fetches--
	k.fetches--
	for sh.store(at, l, k); len(l.ready) > 0 && l.fetches < ls.Fetches; sh.store(at, l, k) {
		next := l.ready[0]
		l.ready[0], l.ready = nil, l.ready[1:]
		at, k = next.at, keyState[K, V]{fetches: sh.keys[next.at].fetches}
		if next.readers > 0 {
			l.fetches++
			k.fetches++
			ls.begin(sh, next)
		}
	}
}

func (ls *Lanes[K, V]) begin(sh *shard[K, V], s *shared[K, V]) {
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	go func() {
		defer cancel()
		s.value, s.err = contain.Value(func() (V, error) { return s.fetch(ctx) })
		close(s.done)
		ls.leave(sh, s.at)
	}()
}

// store keeps only the lanes and keys that are in use.
func (sh *shard[K, V]) store(at place[K], l lane[K, V], k keyState[K, V]) {
	if sh.lanes == nil {
		sh.lanes, sh.keys = map[uint64]lane[K, V]{}, map[place[K]]keyState[K, V]{}
	}
	if l.fetches == 0 && l.waiting == 0 {
		delete(sh.lanes, at.lane)
	} else {
		sh.lanes[at.lane] = l
	}
	if k == (keyState[K, V]{}) {
		delete(sh.keys, at)
	} else {
		sh.keys[at] = k
	}
}
