package pull

import (
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxCompressors is as many frames as a piece usually makes. Each compressor takes a few megabytes.
const maxCompressors = 4

// frameWriter makes each write whole zstd frames, so that the output can be cut and continued after any.
// It compresses a write's frames at once, since one core compresses far slower than the rest of a pull runs.
type frameWriter struct {
	w       io.Writer
	encoder *zstd.Encoder
	frames  [][]byte
}

func newFrameWriter(w io.Writer) (*frameWriter, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(zstdWindowBytes), zstd.WithZeroFrames(true),
		zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), maxCompressors)))
	return &frameWriter{w: w, encoder: encoder}, err
}

func (f *frameWriter) Write(p []byte) (int, error) {
	count := 1 + len(p)/(zstdWindowBytes+1)
	f.frames = slices.Grow(f.frames[:0], count)[:count]
	var compressing sync.WaitGroup
	for i := range f.frames {
		compressing.Go(func() { f.frames[i] = f.encoder.EncodeAll(p[len(p)*i/count:len(p)*(i+1)/count], f.frames[i][:0]) })
	}
	compressing.Wait()
	for _, frame := range f.frames {
		if _, err := f.w.Write(frame); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
