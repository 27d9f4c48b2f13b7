// Package columns packs a run of a table's rows as a block of typed, compressed columns, and turns a block
// into the text that an export has for those rows. A block says nothing of the format, and needs the table's definition.
//
//	block  = mark rows column...      the mark is the byte 'C'; a column for each of the table's, in order
//	column = [nulls] values           nulls only if the column is nullable: integers, 1 for each null, and then a count of the values
//	values = integers                 int64, timestamp in microseconds, bool
//	       | integers integers        decimal: the low 64 bits, then the high 64 less the sign of the low
//	       | places integers          float64: see floats.go
//	       | strings                  see strings.go
//
// Counts and lengths are unsigned LEB128. integers.go describes integers, and bytes.go the runs of bytes that everything ends in.
// The encoder tries the encodings that the values allow, and keeps the shortest. It gives the same block for the same rows.
//
// The decoder trusts nothing: for any bytes it gives text or an error, in memory that is bounded by the length of the text.
// A block has no checksum of its own, so the caller checks the text.
package columns

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Mark is the first byte of a block. No zstd frame begins with it.
const Mark = 'C'

// MaxTextBytes is the most text that a block may stand for.
const MaxTextBytes = 16 << 20

// ErrMalformed means that a block is cut short, exceeds a limit, or is not of the table or the length that was expected.
var ErrMalformed = errors.New("a block of columns is malformed")

// Encoder gathers rows, and packs them. It is not safe for concurrent use, and it keeps its memory from block to block.
type Encoder struct {
	table   *schema.Table
	columns []gathered
	values  []schema.Value
	rows    int
	packer  packer
}

// gathered is the cells of one column. A null has an entry in nulls, and no other.
type gathered struct {
	schema.Column
	nulls, low, high []int64
	texts            texts
}

// Reset forgets all rows, and makes ready for those of a table.
func (e *Encoder) Reset(table *schema.Table) {
	if e.rows = 0; e.table != table {
		e.table = table
		columns := table.Definition().Columns
		e.columns = make([]gathered, len(columns))
		for i, c := range columns {
			e.columns[i].Column = c
		}
	}
	for i := range e.columns {
		c := &e.columns[i]
		c.nulls, c.low, c.high, c.texts = c.nulls[:0], c.low[:0], c.high[:0], texts{c.texts.data[:0], c.texts.ends[:0]}
	}
}

// Add copies the next row.
func (e *Encoder) Add(row schema.Row) {
	e.rows++
	e.values = e.table.AppendValues(e.values[:0], row)
	for i, v := range e.values {
		c := &e.columns[i]
		if v.Null {
			c.nulls = append(c.nulls, 1)
			continue
		}
		if c.Nullable {
			c.nulls = append(c.nulls, 0)
		}
		if c.Type == schema.String {
			c.texts.add(v.Text)
			continue
		}
		low := int64(v.Number.Lo)
		if c.low = append(c.low, low); c.Type == schema.Decimal {
			c.high = append(c.high, v.Number.Hi-low>>63)
		}
	}
}

// AppendBlock appends the block of the rows since the last Reset. That takes tens of milliseconds for a few megabytes,
// so it calls worked after each step of a millisecond or two, with the number of bytes that the step has dealt with.
func (e *Encoder) AppendBlock(dst []byte, worked func(bytes int)) []byte {
	p := &e.packer
	p.worked = worked
	defer func() { p.worked = nil }()
	dst = appendCount(append(dst, Mark), e.rows)
	for i := range e.columns {
		c := &e.columns[i]
		if p.scratch.reset(); c.Nullable {
			dst = appendCount(p.appendIntegers(dst, c.nulls), len(c.low)+c.texts.len())
		}
		switch c.Type {
		case schema.String:
			dst = p.appendStrings(dst, c.texts)
		case schema.Float64:
			dst = p.appendFloats(dst, c.low)
		case schema.Decimal:
			dst = p.appendIntegers(p.appendValues(dst, c.low), c.high)
		default:
			dst = p.appendValues(dst, c.low)
		}
	}
	return dst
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
