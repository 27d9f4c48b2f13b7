package pull

import (
	"io"
	"runtime"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
)

// maxCompressors bounds memory, since each compressor takes a few megabytes.
const maxCompressors = 16

// frameWriter makes each write whole zstd frames, so that the output can be cut and continued after any.
// One core compresses far slower than the rest of a pull runs. So a write returns early, and its frames are compressed beside
// those of other writes, and stored in order. A failure is reported by a later call, and nothing is stored after it.
type frameWriter struct {
	w       io.Writer
	encoder *zstd.Encoder
	spare   chan *frame
	last    chan struct{} // is closed when all that has been given so far is done
	failure atomic.Pointer[error]
}

type frame struct{ text, packed []byte }

func newFrameWriter(w io.Writer) (*frameWriter, error) {
	compressors := min(runtime.GOMAXPROCS(0), maxCompressors)
	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(zstdWindowBytes), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(compressors))
	f := &frameWriter{w: w, encoder: encoder, spare: make(chan *frame, 2*compressors), last: make(chan struct{})}
	for range cap(f.spare) {
		f.spare <- new(frame)
	}
	close(f.last)
	return f, err
}

func (f *frameWriter) Write(p []byte) (int, error) {
	count := 1 + len(p)/(zstdWindowBytes+1)
	for i := range count {
		next := <-f.spare
		next.text = append(next.text[:0], p[len(p)*i/count:len(p)*(i+1)/count]...)
		before, done := f.nextTurn()
		go func() {
			defer close(done)
			next.packed = f.encoder.EncodeAll(next.text, next.packed[:0])
			if <-before; f.err() == nil {
				if _, err := f.w.Write(next.packed); err != nil {
					f.failure.Store(&err)
				}
			}
			f.spare <- next
		}()
	}
	return len(p), f.err()
}

// Mark arranges for stored to be called, on another goroutine, once the writes so far have been stored and no later one has.
func (f *frameWriter) Mark(stored func()) error {
	before, done := f.nextTurn()
	go func() {
		defer close(done)
		if <-before; f.err() == nil {
			stored()
		}
	}()
	return f.err()
}

// Flush waits until all has been stored. It must be called even after a failure.
func (f *frameWriter) Flush() error {
	<-f.last
	return f.err()
}

func (f *frameWriter) nextTurn() (before <-chan struct{}, done chan<- struct{}) {
	before, f.last = f.last, make(chan struct{})
	return before, f.last
}

func (f *frameWriter) err() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}
