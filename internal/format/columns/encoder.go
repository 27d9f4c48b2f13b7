package columns

import (
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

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
