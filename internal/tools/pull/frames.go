package pull

import (
	"io"
	"runtime"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
	"github.com/quarrytide/tidemark/internal/system/inorder"
)

// maxCompressors bounds memory, since each compressor takes a few megabytes.
const maxCompressors = 16

// frameWriter makes each write whole zstd frames, so that the output can be cut and continued after any.
// One core compresses far slower than the rest of a pull runs. So a write returns early, and its frames are compressed beside
// those of other writes, and stored in order. A failure is reported by a later call, and nothing is stored after it.
type frameWriter struct {
	w       io.Writer
	encoder *zstd.Encoder
	queue   *inorder.Queue[frame]
}

type frame struct{ text, packed []byte }

func newFrameWriter(w io.Writer) (*frameWriter, error) {
	compressors := min(runtime.GOMAXPROCS(0), maxCompressors)
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstdWindowBytes), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(compressors))
	return &frameWriter{w: w, encoder: encoder, queue: inorder.New[frame](3 * compressors)}, err
}

func (f *frameWriter) Write(p []byte) (_ int, err error) {
	count := 1 + len(p)/(zstdWindowBytes+1)
	for i := 0; i < count && err == nil; i++ {
		next := f.queue.Reserve()
		next.text = append(next.text[:0], p[len(p)*i/count:len(p)*(i+1)/count]...)
		err = f.queue.Start(next, func() error {
			next.packed = f.encoder.EncodeAll(next.text, next.packed[:0])
			return nil
		}, func() error { return writeAll(f.w, next.packed) })
	}
	return len(p), err
}

// Keep stores frames that have been made elsewhere.
func (f *frameWriter) Keep(frames []byte) error {
	if err := f.Flush(); err != nil {
		return err
	}
	return writeAll(f.w, frames)
}

// Mark arranges for stored to be called, on another goroutine, once the writes so far have been stored and no later one has.
func (f *frameWriter) Mark(stored func()) error {
	return f.queue.Then(func() error { stored(); return nil })
}

// Flush waits until all has been stored. It must be called even after a failure.
func (f *frameWriter) Flush() error { return f.queue.Wait() }

func writeAll(w io.Writer, p []byte) error {
	n, err := w.Write(p)
	if err == nil && n < len(p) {
		return io.ErrShortWrite
	}
	return err
}

// headOf describes an export's zstd file. Changes without text name no table, since no column would tell them from the copy of an empty one.
func headOf(e client.Export, areChanges bool) zstdfile.Head {
	if areChanges && e.Bytes == 0 {
		return zstdfile.Head{}
	}
	return zstdfile.Head{Table: e.Table, TextBytes: e.Bytes}
}
