package parquetfile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAFrameOfLiteralsHoldsItsPage(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 0)), must.Get(newCompressor())
	for _, size := range []int{1, 11, 12, 40, 1000, 128<<10 - 1, 128 << 10, 128<<10 + 1, 300_000} {
		for _, symbols := range []int{1, 2, 16, 200, 256} {
			page := make([]byte, size)
			for i := range page {
				page[i] = byte(random.IntN(symbols))
			}
			frame := c.appendLiterals(nil, page)
			if got, err := zstd.DecodeTo(nil, frame); err != nil || !bytes.Equal(got, page) {
				t.Errorf("%d bytes of %d symbols came back as %d: %v", size, symbols, len(got), err)
			}
			if symbols == 16 && size >= 1000 && len(frame) > size*6/10 {
				t.Errorf("%d hexadecimal digits took %d bytes", size, len(frame))
			}
		}
	}
}

func TestPagesThatRepeatThemselvesAreSearched(t *testing.T) {
	page, c := bytes.Repeat([]byte("the same words, over and over. "), 1000), must.Get(newCompressor())
	var run choice
	for range 3 {
		if frame := c.compress(nil, page, &run); len(frame) > len(page)/50 {
			t.Errorf("%d bytes took %d", len(page), len(frame))
		}
	}
}
