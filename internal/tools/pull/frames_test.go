package pull

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEachWriteEndsAFrame(t *testing.T) {
	var stored, want bytes.Buffer
	var ends [][2]int // of the frames and of the text
	w := must.Get(newFrameWriter(&stored))
	for _, size := range []int{0, 3*zstdWindowBytes + 5, 1, zstdWindowBytes, zstdWindowBytes + 1} {
		start := want.Len()
		for want.Len() < start+size {
			fmt.Fprintln(&want, want.Len())
		}
		want.Truncate(start + size)
		must.Get(w.Write(want.Bytes()[start:]))
		must.Do(w.Mark(func() { ends = append(ends, [2]int{stored.Len(), start + size}) }))
	}
	must.Do(w.Flush())
	must.Equal(t, "marks", len(ends), 5)
	for _, end := range ends {
		text := must.Get(zstd.DecodeTo(nil, stored.Bytes()[:end[0]]))
		must.Equal(t, "whether the frames before a mark hold the text before it", bytes.Equal(text, want.Bytes()[:end[1]]), true)
	}
}
