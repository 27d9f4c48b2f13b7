package zstdfile

import (
	"bytes"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenFrames(f *testing.F) {
	formattest.Fuzz(f, 16, func(t *testing.T, s formattest.Sample) {
		text := s.Text(base.CSV)
		file := Head{Table: "t", TextBytes: int64(len(text))}.Bytes()
		ends := []int{len(file)}
		for rest := text; len(rest) > 0; ends = append(ends, len(file)) {
			n := min(1+s.Random.IntN(1<<s.Random.IntN(23)), len(rest))
			file, rest = zstd.EncodeTo(file, rest[:n]), rest[n:]
		}
		// Copying takes several cores, and reading one.
		for _, wrap := range []func(io.Reader) io.Reader{func(r io.Reader) io.Reader { return r }, func(r io.Reader) io.Reader { return struct{ io.Reader }{r} }} {
			var got bytes.Buffer
			must.Get(io.Copy(&got, wrap(must.Get(NewReader(bytes.NewReader(file))))))
			formattest.Same(t, "the text", got.Bytes(), text)
			for _, cut := range []int{ends[s.Random.IntN(len(ends)-1)], 1 + s.Random.IntN(len(file)-1)} {
				if _, err := io.Copy(io.Discard, wrap(must.Get(NewReader(bytes.NewReader(file[:cut]))))); err == nil {
					t.Errorf("the first %d bytes passed for all %d", cut, len(file))
				}
			}
		}
	})
}
