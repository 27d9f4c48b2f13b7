package digest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestBothChecksPassOnlyTheSameTextAndChecksum(t *testing.T) {
	var text []byte
	for i := range 300 {
		text = fmt.Appendf(text, "row %04d\n", i)
	}
	const row = len("row 0000\n")
	checksum, digest := WithChecksum(base.NDJSON, text)
	for _, hash := range []Hash{{}, xxh3.Hash128(binary.BigEndian.AppendUint64(slices.Clone(text), checksum)).Bytes()} {
		passes := func(text []byte, checksum uint64) bool {
			c := Check{Checksum: checksum, Digest: digest.String(), TextHash: hash}
			c.AddRows(text[:3*row], row, []int{2 * row, 3 * row})
			return c.Passes(text)
		}
		must.Equal(t, "the right text passes", passes(text, checksum), true)
		must.Equal(t, "it passes for other totals", passes(text, checksum+1), false)
		must.Equal(t, "it passes without its last row", passes(text[:len(text)-row], checksum), false)
		must.Equal(t, "it passes with two rows swapped", passes(slices.Concat(text[row:2*row], text[:row], text[2*row:]), checksum), false)
		for at := range text {
			text[at] ^= 1 << (at % 8)
			must.Equal(t, fmt.Sprint("it passes with a wrong byte ", at), passes(text, checksum), false)
			text[at] ^= 1 << (at % 8)
		}
	}
}
