package export

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readAhead is how many pieces a reader fetches beyond the one that it is in.
	readAhead = 2
	// turn is how long a reader may keep a piece while others are waiting for memory.
	turn = time.Second
	// sendBytes is the most that goes to a client in one write. Each write costs up to three system calls.
	sendBytes = 128 << 10
)

// reader yields part of a file, a slice at a time. A slice is a copy, so the pieces
// behind it can be taken away while a slow client is still being sent it.
type reader struct {
	file        *File
	offset, end int64
	scratch     *sliceBuffers
	unpacked    int // bytes that were decompressed for the last slice

	mu      sync.Mutex // held by next, even while it waits
	fetches []*fetch   // consecutive pieces, from the one that holds offset
	slow    bool       // it has outstayed a turn, so it reads ahead only while nobody else lacks memory
}

type sliceBuffers struct{ plain, out []byte }

var spareSlices = sync.Pool{New: func() any { return new(sliceBuffers) }}

// fetch is a piece that is on its way, or has arrived.
type fetch struct {
	cancel context.CancelFunc
	end    atomic.Int64  // where the piece ends; zero until that is known
	done   chan struct{} // closed once the fields below are set

	err    error
	buffer *buffer // nil after an error
	unread frames  // the rest of buffer
	at     int64   // the offset of unread's first byte
	since  time.Time
}

func (f *File) newReader(start, end int64) *reader {
	return &reader{file: f, offset: start, end: end, scratch: spareSlices.Get().(*sliceBuffers)}
}

// next returns the bytes at r.offset, which must be below r.end, and moves past them.
// If compress is set they come as zstd frames. They are valid until the next call.
func (r *reader) next(ctx context.Context, compress bool) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	current, err := r.await(ctx)
	if err != nil {
		return nil, err
	}
	r.fetchAhead(ctx)

	out := r.scratch.out[:0]
	r.unpacked = 0
	for len(current.unread) > 0 && r.offset < r.end {
		frame, plainLen, rest := current.unread.cut()
		if from := r.offset - current.at; from < plainLen {
			size := int(plainLen)
			if compress {
				size = len(frame)
			}
			if len(out) > 0 && len(out)+size > sendBytes {
				break
			}
			to := min(plainLen, r.end-current.at)
			if out, err = r.extract(out, frame, plainLen, stretch{from, to}, compress); err != nil {
				return nil, err
			}
			r.offset = current.at + to
		}
		current.unread, current.at = rest, current.at+plainLen
	}
	if len(current.unread) == 0 {
		current.discard()
		r.fetches = r.fetches[1:]
	}
	r.scratch.out = out
	return out, nil
}

// extract appends part of a frame to out. A whole frame is not compressed again.
func (r *reader) extract(out, frame []byte, plainLen int64, part stretch, compress bool) (_ []byte, err error) {
	codec, b := r.file.service.codec, r.scratch
	switch whole := part.len() == plainLen; {
	case whole && compress:
		return append(out, frame...), nil
	case whole:
		out, worked, err := r.file.service.unpacker.appendPlain(out, frame, plainLen)
		if worked {
			r.unpacked += int(plainLen)
		}
		return out, err
	}
	if b.plain, err = codec.appendPlain(b.plain[:0], frame, plainLen); err != nil {
		return nil, err
	}
	if compress {
		return codec.encoder.EncodeAll(b.plain[part.start:part.end], out), nil
	}
	return append(out, b.plain[part.start:part.end]...), nil
}

// await returns the piece that holds r.offset.
func (r *reader) await(ctx context.Context) (*fetch, error) {
	for {
		insisting := len(r.fetches) == 0
		if insisting {
			r.fetches = append(r.fetches, r.start(ctx, r.offset, nil))
		}
		current := r.fetches[0]
		select {
		case <-current.done:
		case <-ctx.Done():
		}
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		if current.err == nil || insisting {
			return current, current.err
		}
		r.discardFrom(0) // reading ahead failed, and tried only once
	}
}

// fetchAhead starts on the pieces to come, as far as there is memory to spare.
func (r *reader) fetchAhead(ctx context.Context) {
	if len(r.fetches) > readAhead || r.slow && r.file.service.ahead.crowded() {
		return
	}
	if next := r.fetches[len(r.fetches)-1].end.Load(); next != 0 && next < r.end {
		if b := r.file.service.ahead.tryGet(); b != nil {
			r.fetches = append(r.fetches, r.start(ctx, next, b))
		}
	}
}

// start fetches the piece that holds offset. Given a buffer, it tries once. Otherwise it
// insists, and holds no buffer between attempts, so that a dead range starves nobody.
func (r *reader) start(ctx context.Context, offset int64, spare *buffer) *fetch {
	ctx, cancel := context.WithCancel(ctx)
	f, s := r.file, r.file.service
	result := &fetch{cancel: cancel, done: make(chan struct{})}
	attempt := func(round int, b *buffer) error {
		p, err := f.pieceAt(ctx, offset)
		if err == nil {
			result.end.Store(p.end)
			err = f.load(ctx, p, round, b)
		}
		if err != nil {
			b.release()
			return err
		}
		result.buffer, result.unread, result.at, result.since = b, b.frames, p.start, time.Now()
		return nil
	}
	go func() {
		defer close(result.done)
		if spare != nil {
			result.err = attempt(0, spare)
			return
		}
		result.err = f.retry(ctx, func(round int) error {
			b, err := s.reading.get(ctx)
			if err != nil {
				return err
			}
			return attempt(round, b)
		})
	}()
	return result
}

// makeRoom gives up the reader's pieces if it has had its turn and others need the memory.
// It may be called from any goroutine.
func (r *reader) makeRoom() {
	if !r.mu.TryLock() {
		return
	}
	defer r.mu.Unlock()
	if len(r.fetches) == 0 {
		return
	}
	current := r.fetches[0]
	if !current.arrived() || current.err != nil || time.Since(current.since) < turn {
		return
	}
	if current.buffer.pool.crowded() {
		r.slow = true
		r.discardFrom(0)
	} else if r.file.service.ahead.crowded() {
		r.slow = true
		r.discardFrom(1)
	}
}

func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.discardFrom(0)
	spareSlices.Put(r.scratch)
}

func (r *reader) discardFrom(i int) {
	for _, f := range r.fetches[i:] {
		f.discard()
	}
	r.fetches = r.fetches[:i]
}

func (f *fetch) arrived() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// discard stops a fetch and frees its buffer, without waiting for a disk that may be stuck.
func (f *fetch) discard() {
	f.cancel()
	if !f.arrived() {
		go func() {
			<-f.done
			f.discard()
		}()
	} else if f.buffer != nil {
		f.buffer.release()
	}
}
