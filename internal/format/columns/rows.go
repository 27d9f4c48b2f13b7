package columns

import (
	"math"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// RowDecoder turns the blocks of one table back into the rows that an [Encoder] was given. It is safe for concurrent use.
type RowDecoder struct {
	table   *schema.Table
	columns []schema.Column
}

// NewRowDecoder returns a decoder for a table.
func NewRowDecoder(table *schema.Table) *RowDecoder {
	return &RowDecoder{table, table.Definition().Columns}
}

// AppendRows appends the rows of a block to dst, and where each ends to ends. Together they should take at most mostBytes.
func (d *RowDecoder) AppendRows(dst []byte, ends []int, block []byte, mostBytes int) ([]byte, []int, error) {
	r := spareReaders.Get().(*reader)
	defer spareReaders.Put(r)
	err := r.read(block, mostBytes, func(r *reader) {
		require(r.skip(Mark))
		rows, runs := r.count(mostBytes/len(d.columns)), make([]cellRun, len(d.columns))
		for i, c := range d.columns {
			runs[i] = r.cellRun(c, rows)
		}
		require(len(r.rest) == 0)
		r.vectors, r.taken = resized(r.vectors, len(runs)), resized(r.taken, len(runs))
		for end, batch := len(dst)+mostBytes, BatchRows(rows, mostBytes); rows > 0; rows -= batch {
			room := end - len(dst)
			for i := range runs {
				room -= runs[i].fill(&r.vectors[i], min(batch, rows), room)
			}
			dst, ends = d.table.Gather(dst, ends, r.vectors, min(batch, rows), r.taken)
			require(len(dst) <= end)
		}
	})
	return dst, ends, err
}

// cellRun yields a column's cells a few at a time. It has only the parts that the column's type has.
type cellRun struct {
	nulls, low, high *integers
	strings          stringRun
	power            float64 // that floats were multiplied by, or zero
}

func (r *reader) cellRun(c schema.Column, n int) (run cellRun) {
	if c.Nullable {
		run.nulls = r.integers(n)
		n = r.count(n)
	}
	switch c.Type {
	case schema.String, schema.JSON, schema.Bytes:
		if n == 0 || !r.skip(dictionaryStrings) {
			run.strings = r.unescaped(n)
			return run
		}
		size := r.count(n)
		run.strings = &dictionary{distinct: r.unescaped(size).next(size), indexes: r.integers(n)}
		return run
	case schema.Float64:
		if places := r.count(floatBits); places != floatBits {
			run.power = math.Pow10(places)
		}
	default:
	}
	run.low = r.integers(n)
	if c.Type == schema.Decimal || c.Type == schema.UUID {
		run.high = r.integers(n)
	}
	return run
}

// unescaped is [reader.distinct] for the strings as they are stored.
func (r *reader) unescaped(n int) (run stringRun) {
	switch {
	case n > 0 && r.skip(patternStrings):
		run, _ = r.pattern(n)
	case n > 0 && r.skip(wordStrings):
		run, _ = r.words(n)
	default:
		run, _ = r.literal(n)
	}
	return run
}

// fill replaces a vector's cells with the next n, and returns the length of their strings, which must be within room.
func (run *cellRun) fill(v *schema.Vector, n, room int) int {
	v.Reset()
	if run.nulls != nil {
		v.Nulls = append(v.Nulls, run.nulls.next(n)...)
		n -= sum(v.Nulls, n)
	}
	switch {
	case n == 0:
	case run.strings != nil:
		some := run.strings.next(n)
		for i := range some.spans {
			v.Text = append(v.Text, some.at(i)...)
			v.Low = append(v.Low, int64(len(v.Text)))
			require(len(v.Text) <= room)
		}
	case run.power != 0:
		for _, scaled := range run.low.next(n) {
			v.Low = append(v.Low, unscale(scaled, run.power))
		}
	case run.high != nil:
		v.Low, v.High = append(v.Low, run.low.next(n)...), append(v.High, run.high.next(n)...)
	default:
		v.Low = append(v.Low, run.low.next(n)...)
	}
	return len(v.Text)
}
