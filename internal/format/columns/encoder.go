package columns

import (
	"bytes"
	"iter"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Encoder gathers rows, and packs them. It is not safe for concurrent use, and it keeps its memory from block to block.
type Encoder struct {
	table   *schema.Table
	columns []schema.Column
	vectors []schema.Vector
	rows    int
	packer  packer
	reader  reader // of blocks that are checked

	// These are for a [Printer].
	decoders [2]*Decoder // by format
	batches  [][2]cells  // by column
	lines    lineMaker
}

// packer is the encoder's working memory.
type packer struct {
	pace    func(bytes int)
	unpaced int

	zstd          *zstd.Encoder
	frame         bytes.Buffer
	huffman       huff0.Scratch
	plane, planes []byte
	numbering     numbering
	// These have what is made for the column that is being packed, so that a block leaves little garbage.
	scratch     arena[int64]
	textScratch arena[byte]
}

// paceBytes is the least work that is reported at once.
const paceBytes = 16 << 10

// worked counts some work, measured as the bytes of text that zstd would compress in the same time.
func (p *packer) worked(bytes int) {
	p.unpaced += bytes
	if p.unpaced >= paceBytes {
		p.pace(p.unpaced)
		p.unpaced = 0
	}
}

// steps cuts a loop over values into short ones, and counts one byte of work for every valuesPerByte values.
func steps[T any](p *packer, values []T, valuesPerByte int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for step := range slices.Chunk(values, paceBytes) {
			if !yield(step) {
				return
			}
			p.worked(len(step) / valuesPerByte)
		}
	}
}

// Reset forgets all rows, and makes ready for those of a table.
func (e *Encoder) Reset(table *schema.Table) {
	e.rows = 0
	if e.table != table {
		e.table, e.columns = table, table.Definition().Columns
		e.vectors = slices.Grow(e.vectors[:0], len(e.columns))[:len(e.columns)] // each slice has a table of its own, mostly with like columns
		e.batches, e.decoders = make([][2]cells, len(e.columns)), [2]*Decoder{}
	}
	for i := range e.vectors {
		e.vectors[i].Reset()
	}
}

// Add copies the next row.
func (e *Encoder) Add(row schema.Row) {
	e.rows++
	e.table.Scatter(e.vectors, row)
}

// AppendBlock appends the block of the rows since the last Reset. That takes milliseconds for a few megabytes, so it calls
// worked after each step of a fraction of one, with how many bytes of text zstd would compress in about as long.
func (e *Encoder) AppendBlock(dst []byte, worked func(bytes int)) []byte {
	p := &e.packer
	p.pace = worked
	defer func() { p.pace = nil }()
	dst = appendCount(append(dst, Mark), e.rows)
	for i, c := range e.columns {
		v := &e.vectors[i]
		p.textScratch.reset()
		p.scratch.reset()
		if c.Nullable {
			dst = appendCount(p.appendIntegers(dst, v.Nulls), len(v.Low))
		}
		switch c.Type {
		case schema.String, schema.JSON, schema.Bytes:
			v.Text = slices.Grow(v.Text, textPadding)
			dst = p.appendStrings(dst, texts{v.Text, v.Low}, c.Nullable && mayFillABatch(v.Nulls))
		case schema.Float64:
			dst = p.appendFloats(dst, v.Low)
		case schema.Decimal, schema.UUID:
			dst = p.appendIntegers(p.appendValues(dst, v.Low), v.High)
		default:
			dst = p.appendValues(dst, v.Low)
		}
	}
	return dst
}

// mayFillABatch reports whether some batch of a decoder's could have only nulls. The last batch may have a single row.
func mayFillABatch(nulls []int64) bool {
	run := 0
	for _, null := range nulls {
		run = (run + 1) * int(null)
		if run == minBatchRows {
			break
		}
	}
	return run > 0
}

func appendCount(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

// keepShorter is given two encodings of the same values, at dst[start:second] and dst[second:]. It keeps
// the shorter, or the first if they are equal. The first may be empty, and then it keeps the second.
func keepShorter(dst []byte, start, second int) []byte {
	if start == second || len(dst)-second < second-start {
		return slices.Delete(dst, start, second)
	}
	return dst[:second]
}
