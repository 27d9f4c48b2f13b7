package export

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// readAhead is how many pieces a reader fetches beyond the one that it is in.
const readAhead = 2

// reader yields part of a file, a portion at a time. A portion has its own memory, so the pieces
// behind it can be taken away while a slow client is still being sent it.
type reader struct {
	file *File
	cutter

	// A reader that takes patches or columns reads one piece. Its offsets then count
	// through that piece's stack or, for columns, through the bytes of its frames.
	form
	only     *filePiece
	holds    piece.Contents
	verbatim bool // the piece may still be sent straight from its file, so it is left in the cache

	// digest is that of the first piece, once it has arrived, if that piece holds all of the reader's bytes.
	digest   *digest.Hash
	textHash digest.Hash // goes with it
	arrived  bool

	mu      sync.Mutex // held by next, even while it waits
	fetches []*fetch   // consecutive pieces, from the one that holds offset
	slow    bool       // it has held its pieces for longer than its tenure, so it reads ahead only while nobody else lacks memory
}

// fetch is a piece that is on its way, or has arrived.
type fetch struct {
	cancel context.CancelFunc
	end    atomic.Int64  // where the piece ends; zero until that is known
	done   chan struct{} // closed once the fields below are set

	err    error
	since  time.Time
	cursor               // in buffer, unless the piece was left in the cache
	buffer *piece.Buffer // nil after an error, or if the piece was left in the cache
	cache.Obtained
}

func (f *File) newReader(start, end int64) *reader {
	if f.export.Encoder != "" {
		return &reader{file: f, cutter: newCutter(nil, start, end), arrived: true} // a chunk has no digest
	}
	return &reader{file: f, cutter: newCutter(&f.service.unpacker, start, end)}
}

// takeWhole lets the reader yield a stack or columns in place of its bytes, if those are one whole piece. It goes on
// from what the client has, if that is of the same stack or columns. It must come before any other call.
//
// If the piece can be sent verbatim, it returns that, and has no more to do. The caller closes the file.
func (r *reader) takeWhole(ctx context.Context, client piece.Entitlement, has *Accept) (whole *cache.Opened, err error) {
	p, err := r.file.awaitPiece(ctx, r.offset)
	if err != nil || p.start != r.offset || p.end != r.end {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.form, r.only = form{client, has.Columns != nil}, &p
	r.verbatim = r.columns || has.Stack.Bytes == 0
	current, err := r.await(ctx)
	r.verbatim = false
	if err == nil && current.Left() {
		whole = current.Open()
		if whole == nil {
			r.discardFrom(0)
			current, err = r.await(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	r.holds, r.end = current.Holds, current.end.Load()
	switch {
	case r.columns && r.holds.Tag == has.Columns.Of:
		r.offset += has.Columns.Bytes
	case !r.columns && r.holds.Shape == has.Stack.Of:
		r.offset += has.Stack.Bytes
	}
	return whole, nil
}

var errStackLost = base.Errorf(base.Unavailable, "the piece left the cache while it was being sent: ask again")

// next returns the bytes at r.offset, which must be below r.end, and moves past them.
// If compress is set they come as zstd frames. They are valid until the next call.
func (r *reader) next(ctx context.Context, compress bool) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	current, err := r.await(ctx)
	if err != nil {
		return nil, err
	}
	if r.only != nil && current.Holds.Shape != r.holds.Shape || r.columns && current.Holds.Tag != r.holds.Tag {
		return nil, errStackLost
	}
	if r.columns {
		return r.nextUnopened(current.cursor), nil
	}
	r.fetchAhead(ctx)
	portion, err := r.cutter.next(&current.cursor, compress)
	if err == nil && len(current.unread) == 0 {
		current.discard()
		r.fetches = r.fetches[1:]
	}
	return portion, err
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
		if current.err == nil && !r.arrived {
			r.arrived = true
			if r.only != nil || r.end <= current.end.Load() {
				r.digest, r.textHash = &current.Holds.Digest, current.Holds.TextHash
			}
		}
		if current.err == nil || insisting {
			return current, current.err
		}
		r.discardFrom(0) // reading ahead failed, and tried only once
	}
}

// fetchAhead starts on the pieces to come, as far as there is memory to spare.
func (r *reader) fetchAhead(ctx context.Context) {
	if len(r.fetches) > readAhead || r.slow && r.file.service.ahead.Crowded() {
		return
	}
	if next := r.fetches[len(r.fetches)-1].end.Load(); next != 0 && next < r.end {
		if b := r.file.service.ahead.TryGet(); b != nil {
			r.fetches = append(r.fetches, r.start(ctx, next, b))
		}
	}
}

// start fetches the piece that holds offset. Given a buffer, it tries once. Otherwise it keeps trying,
// and holds no buffer between attempts, so that a dead range does not keep memory from other readers.
func (r *reader) start(ctx context.Context, offset int64, spare *piece.Buffer) *fetch {
	as, leaveCached := r.form, r.verbatim
	ctx, cancel := context.WithCancel(r.file.withRank(ctx)) // which can change during a download
	f, s := r.file, r.file.service
	result := &fetch{cancel: cancel, done: make(chan struct{})}
	if r.only != nil {
		offset = r.only.start
	}
	attempt := func(round int, b *piece.Buffer) error {
		var p filePiece
		err := contain.Call(func() (err error) {
			if p, err = f.pieceAt(ctx, offset); err == nil {
				result.end.Store(p.end)
				result.Obtained, err = f.load(ctx, p, as, round, b, leaveCached)
			}
			return err
		})
		s.logPanic(err)
		if err == nil {
			result.at = p.start
			length := result.Holds.Shape.Total
			if as.columns {
				length = result.Holds.Tag.Bytes
			}
			result.end.Store(p.start + length)
		}
		result.since = time.Now()
		if err != nil || result.Left() {
			b.Release()
			return err
		}
		result.buffer, result.unread = b, b.Frames
		return nil
	}
	contain.Go(func() error {
		if spare != nil {
			return attempt(0, spare)
		}
		return f.retry(ctx, func(round int) error {
			b, err := s.reading.Get(ctx)
			if err != nil {
				return err
			}
			return attempt(round, b)
		})
	}, func(err error) {
		result.err = err
		close(result.done)
	})
	return result
}

// makeRoom gives up the reader's pieces if it has held them for longer than [piece.Tenure] and others need the memory.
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
	if !current.arrived() || time.Since(current.since) < piece.Tenure {
		return
	}
	if current.buffer != nil && current.buffer.Crowded() {
		r.slow = true
		r.discardFrom(0)
	} else if r.file.service.ahead.Crowded() {
		r.slow = true
		r.discardFrom(1)
	}
}

func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.discardFrom(0)
	r.cutter.close()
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

// discard stops a fetch and frees its buffer, without waiting for a rendering that has begun, or a disk that may be stuck.
func (f *fetch) discard() {
	f.cancel()
	if !f.arrived() {
		go func() {
			<-f.done
			f.discard()
		}()
	} else if f.buffer != nil {
		f.buffer.Release()
	}
}
