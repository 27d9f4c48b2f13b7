package piece

import (
	"context"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/memory"
)

// maxSpareBytes keeps the rare huge piece from pinning its memory for ever.
const maxSpareBytes = 8 << 20

// Tenure is how long a reader may keep a piece while others are waiting for memory.
const Tenure = time.Second

// Pool lends a bounded number of buffers, as its [Lanes] do.
type Pool struct {
	slots   Lanes
	refused atomic.Pointer[time.Time] // when TryGet last failed
}

// Buffer holds one piece. It has one owner, who must release it.
type Buffer struct {
	Frames Frames
	Index  []byte        // of the frames, until they are cached
	Rows   []byte        // as a replica has stored them, until they are rendered
	shared *SharedFrames // if not nil, it owns frames
	pool   *Pool
	leave  func() // gives its slot back to that
}

// NewPool returns a pool of so many buffers.
func NewPool(buffers int64) *Pool { return &Pool{slots: NewLanes(buffers, 0, 0)} }

// Get waits for a buffer.
func (p *Pool) Get(ctx context.Context) (*Buffer, error) {
	leave, err := p.slots.For(ctx).Enter(ctx)
	if err != nil {
		return nil, err
	}
	return &Buffer{pool: p, leave: leave}, nil
}

// TryGet returns a buffer, or nil if none is free.
func (p *Pool) TryGet() *Buffer {
	leave := p.slots.shared.TryEnter()
	if leave == nil {
		p.refused.Store(new(time.Now()))
		return nil
	}
	return &Buffer{pool: p, leave: leave}
}

// Crowded reports whether someone is waiting for a buffer, or has just had to do without.
func (p *Pool) Crowded() bool {
	refused := p.refused.Load()
	return p.slots.shared.Waiting() > 0 || refused != nil && time.Since(*refused) < Tenure
}

// Crowded reports whether others are short of buffers like b.
func (b *Buffer) Crowded() bool { return b.pool.Crowded() }

// Release gives b and its memory back.
func (b *Buffer) Release() {
	b.leave()
	b.Recycle()
}

// Recycle gives back the memory of a buffer that came from no pool.
func (b *Buffer) Recycle() {
	SpareFrames.Put(b.Rows)
	SpareIndexes.Put(b.Index)
	if b.shared != nil {
		b.shared.LetGo()
	} else {
		SpareFrames.Put(b.Frames)
	}
}

// Mark returns a function that undoes whatever is appended to b from now on.
func (b *Buffer) Mark() (rewind func()) {
	frames, index, rows := len(b.Frames), len(b.Index), len(b.Rows)
	return func() { b.Frames, b.Index, b.Rows = b.Frames[:frames], b.Index[:index], b.Rows[:rows] }
}

// Spares keeps memory for reuse, because each garbage collection adds to the latency of live requests.
type Spares struct {
	shelf memory.Shelf[[]byte]
	short [shortBits + 1]memory.Shelf[[]byte] // each has spares of at least 2 to the power of its place
	most  int                                 // bytes of one spare, if that is more than maxSpareBytes
}

// Spares of up to about 1<<shortBits are kept by their size. Among the others they would be taken for long pieces and thrown away, and short answers would hold long spares.
const shortBits = 18

// SpareFrames is memory for frames.
var SpareFrames Spares

// SpareIndexes is memory for indexes, which are shorter.
var SpareIndexes Spares

// SpareBins is memory for parts of sorted batches. Those are longer than pieces, whose buffers are bounded only by their number.
var SpareBins = Spares{most: 4 * maxSpareBytes}

// Grow returns b with room for the given number of further bytes. Zero asks for a long spare.
func (s *Spares) Grow(b []byte, bytes int64) []byte {
	if size := bits.Len64(uint64(bytes - 1)); b == nil && size <= shortBits {
		b, bytes = (*s.short[size].Get())[:0], 1<<size
	} else if b == nil {
		b = (*s.shelf.Get())[:0]
	}
	if len(b) == 0 && int64(cap(b)) < bytes {
		b = nil // or all that it has room for would be copied
	}
	return slices.Grow(b, int(bytes))
}

// Put gives up b's memory.
func (s *Spares) Put(b []byte) {
	switch size := bits.Len(uint(cap(b))) - 1; {
	case cap(b) == 0 || cap(b) > max(s.most, maxSpareBytes):
	case size <= shortBits:
		s.short[size].Put(&b)
	default:
		s.shelf.Put(&b)
	}
}

// SharedFrames are read by several buffers, and changed by none.
type SharedFrames struct {
	frames Frames
	users  atomic.Int32
}

// Share returns b's frames, for other buffers to use through [Buffer.Show]. From then on b must not be written to. The caller must call [SharedFrames.LetGo].
func (b *Buffer) Share() *SharedFrames {
	b.shared = &SharedFrames{frames: b.Frames}
	b.shared.users.Store(2)
	return b.shared
}

// Show makes b use s as its frames. From then on b must not be written to.
func (b *Buffer) Show(s *SharedFrames) {
	s.users.Add(1)
	SpareFrames.Put(b.Frames)
	b.Frames, b.shared = s.frames, s
}

// Bytes returns the memory that the frames take.
func (s *SharedFrames) Bytes() int { return cap(s.frames) }

// LetGo gives up the memory if nobody else uses it.
func (s *SharedFrames) LetGo() {
	if s.users.Add(-1) == 0 {
		SpareFrames.Put(s.frames)
	}
}
