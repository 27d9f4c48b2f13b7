package export

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxSpareBytes keeps the rare huge piece from pinning its memory for ever.
const maxSpareBytes = 8 << 20

// pool lends a bounded number of buffers, first come, first served.
type pool struct {
	slots   *semaphore.Weighted
	waiters atomic.Int32
	refused atomic.Pointer[time.Time] // when tryGet last failed
}

// buffer holds one piece. It has one owner, who must release it.
type buffer struct {
	frames frames
	shared *sharedFrames // if not nil, it owns frames
	pool   *pool
}

func newPool(buffers int64) *pool { return &pool{slots: semaphore.NewWeighted(buffers)} }

// get waits for a buffer.
func (p *pool) get(ctx context.Context) (*buffer, error) {
	if p.slots.TryAcquire(1) {
		return p.lend(), nil
	}
	p.waiters.Add(1)
	defer p.waiters.Add(-1)
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return p.lend(), nil
}

// tryGet returns a buffer, or nil if none is free.
func (p *pool) tryGet() *buffer {
	if !p.slots.TryAcquire(1) {
		p.refused.Store(new(time.Now()))
		return nil
	}
	return p.lend()
}

func (p *pool) lend() *buffer { return &buffer{pool: p} }

// crowded reports whether someone is waiting for a buffer, or has just had to do without.
func (p *pool) crowded() bool {
	refused := p.refused.Load()
	return p.waiters.Load() > 0 || refused != nil && time.Since(*refused) < turn
}

func (b *buffer) release() {
	b.pool.slots.Release(1)
	if b.shared != nil {
		b.shared.letGo()
	} else {
		b.frames.recycle()
	}
}

// spareFrames holds *frames. Memory for pieces is reused, since each collection shows in live latency.
var spareFrames sync.Pool

// withRoom returns f with room for so many more bytes.
func (f frames) withRoom(bytes int64) frames {
	if f == nil {
		if spare, ok := spareFrames.Get().(*frames); ok {
			f = (*spare)[:0]
		}
	}
	return slices.Grow(f, int(bytes))
}

// recycle gives up f's memory.
func (f frames) recycle() {
	if cap(f) > 0 && cap(f) <= maxSpareBytes {
		spareFrames.Put(&f)
	}
}
