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
	index  []byte        // of the frames, until they are cached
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
	return p.waiters.Load() > 0 || refused != nil && time.Since(*refused) < tenure
}

func (b *buffer) release() {
	b.pool.slots.Release(1)
	b.recycle()
}

func (b *buffer) recycle() {
	if spareIndexes.put(b.index); b.shared != nil {
		b.shared.letGo()
	} else {
		b.frames.recycle()
	}
}

// mark returns a function that undoes whatever is appended to b from now on.
func (b *buffer) mark() (rewind func()) {
	frames, index := len(b.frames), len(b.index)
	return func() { b.frames, b.index = b.frames[:frames], b.index[:index] }
}

// spares is memory for reuse, since each collection shows in live latency.
type spares struct{ pool sync.Pool }

var spareFrames, spareIndexes spares

// grow returns b with room for so many more bytes.
func (s *spares) grow(b []byte, bytes int64) []byte {
	if b == nil {
		if spare, ok := s.pool.Get().(*[]byte); ok {
			b = (*spare)[:0]
		}
	}
	return slices.Grow(b, int(bytes))
}

func (s *spares) put(b []byte) {
	if cap(b) > 0 && cap(b) <= maxSpareBytes {
		s.pool.Put(&b)
	}
}
