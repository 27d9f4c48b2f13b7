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
	w := must.Get(newFrameWriter(&stored))
	for _, size := range []int{0, 3*zstdWindowBytes + 5, 1, zstdWindowBytes, zstdWindowBytes + 1} {
		start := want.Len()
		for want.Len() < start+size {
			fmt.Fprintln(&want, want.Len())
		}
		want.Truncate(start + size)
		must.Get(w.Write(want.Bytes()[start:]))
		must.Equal(t, "whether the frames so far hold the text so far", bytes.Equal(must.Get(zstd.DecodeTo(nil, stored.Bytes())), want.Bytes()), true)
	}
}
