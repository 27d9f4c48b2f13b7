package zstdfile

import (
	"bytes"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/system/inorder"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

const (
	maxBlockTextBytes = 128 << 10
	// A core takes whole frames that have from leastRunBlocks to mostRunBlocks between them.
	leastRunBlocks, mostRunBlocks = 16, 64
	maxDecoders                   = 16
	// decodeSlack lets the decoder take its fast path, which writes a little past the end.
	decodeSlack = 64
)

// run is some whole frames.
type run struct{ stored, text []byte }

// WriteTo decodes short frames on several cores. Whatever follows the last of those, be it a long frame, a head or damage, is left to Read.
func (r *reader) WriteTo(w io.Writer) (written int64, err error) {
	if !r.begun {
		if err := r.beginRun(); err == io.EOF { //nolint:errorlint // a wrapped one is no clean end
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		if written, err = r.writeShortFrames(w); err != nil {
			return written, err
		}
	}
	rest, err := io.CopyBuffer(w, struct{ io.Reader }{r}, make([]byte, maxBlockTextBytes))
	return written + rest, err
}

func (r *reader) writeShortFrames(w io.Writer) (written int64, _ error) {
	decoders := min(threads.Cores(), maxDecoders)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(decoders), zstd.WithDecoderMaxWindow(maxWindowBytes), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		return 0, err
	}
	queue := inorder.New[run](decoders + 2)
	var unfinished []byte
	for err == nil {
		next := queue.Reserve()
		if !r.frames.gather(next) {
			unfinished = next.stored
			break
		}
		err = queue.Start(next, func() (err error) {
			next.text, err = decoder.DecodeAll(next.stored, next.text)
			return explain(err)
		}, func() error {
			n, err := w.Write(next.text)
			written += int64(n)
			return err
		})
	}
	if err := queue.Wait(); err != nil {
		return written, err
	}
	r.owed -= written
	return written, r.decoder.Reset(io.MultiReader(bytes.NewReader(unfinished), &r.frames))
}

// gather reads frames into a run, and reports whether they are enough for one, and whole.
func (f *frames) gather(into *run) bool {
	into.stored, f.blocks = into.stored[:0], 0
	for f.blocks < leastRunBlocks || f.inFrame || f.left > 0 {
		stored := slices.Grow(into.stored, maxBlockTextBytes)
		n, err := f.Read(stored[len(stored):cap(stored)])
		into.stored = stored[:len(stored)+n]
		if err != nil || f.blocks > mostRunBlocks || len(stored) > mostRunBlocks*maxBlockTextBytes {
			return false
		}
	}
	into.text = slices.Grow(into.text[:0], f.blocks*maxBlockTextBytes+decodeSlack)
	return true
}
