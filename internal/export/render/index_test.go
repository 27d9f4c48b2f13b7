package render

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// FuzzIndex checks that an entry comes back as it went in, and that any bytes can be decoded safely.
func FuzzIndex(f *testing.F) {
	f.Add([]byte("key"), uint32(250), uint64(1)<<40+7, uint16(11_000))
	f.Add([]byte{0x80, 3, 1, 2}, uint32(0), uint64(0), uint16(0))
	f.Fuzz(func(t *testing.T, key []byte, textLen uint32, checksum uint64, blockLen uint16) {
		decode := func(index []byte) (first []byte, all indexRun, err error) {
			size := int64(len(index))
			c := must.Get(openIndex(index, patch.Shape{Base: size, Total: size, Sum: piece.IndexSum(0, index)}))
			first, _ = c.key()
			all = c.pass(untilEnd, nil)
			return first, all, c.err
		}
		_, _, _ = decode(key)
		size := base.Size{Bytes: int64(textLen), Checksum: checksum}
		index := markBlockEnd(appendEntry(nil, key, key, size), int(blockLen))
		if len(key)%2 == 0 { // as release 0.5 wrote it
			_, keyAt := varint(index, 0)
			index = slices.Insert(index, keyAt+len(key)+digest.Size, 1, 2, 3, 4)
			index[0] |= 1
		}
		first, all, err := decode(index)
		must.Do(err)
		must.Equal(t, "the key", string(first), string(key))
		must.Equal(t, "the row", all, indexRun{piece.Tally{Rows: 1, Size: size}, int64(len(index)), int64(blockLen)})
		if _, _, err := decode(index[:len(index)-1]); err == nil {
			t.Error("an entry that was cut short passed")
		}
	})
}

func BenchmarkPassIndex(b *testing.B) {
	const rows = 10_000
	var index []byte
	for i := range uint64(rows) {
		index = appendEntry(index, []byte{byte(i >> 8), byte(i)}, nil, base.Size{Bytes: 256, Checksum: i * 400_000})
	}
	shape := patch.Shape{Base: int64(len(index)), Total: int64(len(index)), Sum: piece.IndexSum(0, index)}
	for b.Loop() {
		c := must.Get(openIndex(index, shape))
		c.pass(untilKey, []byte{0xff})
		c.close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
}
