package parquetfile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// A chunk whose least or greatest string is longer than maxBoundBytes names neither, since the footer would hold them.
	maxBoundBytes = 256
	// maxChunkEntryBytes is more than the footer ever needs for a chunk, with its name and bounds.
	maxChunkEntryBytes = 2 << 10
	lengthBytes        = 4
)

var physicalTypes = map[schema.Type]format.Type{
	schema.Int64: format.Int64, schema.Timestamp: format.Int64, schema.Float64: format.Double,
	schema.Decimal: format.FixedLenByteArray, schema.Bool: format.Boolean, schema.String: format.ByteArray,
	schema.Date: format.Int32, schema.UUID: format.FixedLenByteArray, schema.JSON: format.ByteArray, schema.Bytes: format.ByteArray,
}

// column gathers one column of a row group.
type column struct {
	schema.Column
	physical format.Type

	levels []byte // of a nullable column: 0 for a null, and 1 for a value
	plain  []byte // the values in Parquet's plain encoding, except that a bool takes a byte
	end    place
	pages  []place // where each ends
}

// place is a position in a column, in three measures.
type place struct{ rows, values, bytes int }

func newColumn(c schema.Column) column { return column{Column: c, physical: physicalTypes[c.Type]} }

func (c *column) reset() {
	c.levels, c.plain, c.end, c.pages = c.levels[:0], c.plain[:0], place{}, c.pages[:0]
}

func (c *column) add(v *schema.Value) {
	c.end.rows++
	if v.Null {
		c.levels = append(c.levels, 0)
		return
	}
	c.end.values++
	if c.Nullable {
		c.levels = append(c.levels, 1)
	}
	switch c.physical {
	case format.ByteArray:
		c.plain = binary.LittleEndian.AppendUint32(c.plain, uint32(len(v.Text)))
		c.plain = append(c.plain, v.Text...)
	case format.FixedLenByteArray:
		c.plain = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(c.plain, uint64(v.Number.Hi)), v.Number.Lo)
	case format.Int32:
		c.plain = binary.LittleEndian.AppendUint32(c.plain, uint32(v.Number.Lo))
	case format.Boolean:
		c.plain = append(c.plain, byte(v.Number.Lo))
	default:
		c.plain = binary.LittleEndian.AppendUint64(c.plain, v.Number.Lo)
	}
}

// endPage ends a page. growth is the factor by which the column may still grow, and making room for that at once avoids repeated copying.
func (c *column) endPage(growth float64) {
	c.end.bytes = len(c.plain)
	c.pages = append(c.pages, c.end)
	if len(c.pages) == 1 && cap(c.plain) < 2*len(c.plain) {
		c.plain = slices.Grow(c.plain, int(float64(len(c.plain))*(growth-1)))
	}
}

// plainStrings yields the strings in plain values.
func plainStrings(plain []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(plain) > 0 {
			end := lengthBytes + int(binary.LittleEndian.Uint32(plain))
			if !yield(plain[lengthBytes:end]) {
				return
			}
			plain = plain[end:]
		}
	}
}

// statistics lets readers pass over row groups. plain has each of the column's values at least once.
func (c *column) statistics(plain []byte) format.Statistics {
	s := format.Statistics{NullCount: int64(c.end.rows - c.end.values)}
	if len(plain) == 0 {
		return s
	}
	if least, most := c.bounds(plain); max(len(least), len(most)) <= maxBoundBytes {
		s.MinValue, s.MaxValue = bytes.Clone(least), bytes.Clone(most)
	}
	return s
}

// bounds returns the least and the greatest of some plain values, of which there is at least one.
func (c *column) bounds(plain []byte) (least, most []byte) {
	switch order := binary.LittleEndian; c.physical {
	case format.ByteArray:
		least, most = stringBounds(plain)
	case format.FixedLenByteArray:
		compare := bytes.Compare
		if c.Type == schema.Decimal {
			compare = func(a, b []byte) int { return cmp.Or(cmp.Compare(int8(a[0]), int8(b[0])), bytes.Compare(a, b)) }
		}
		least, most = bounds(plain, fixedBytes, compare)
	case format.Int32:
		least, most = bounds(plain, 4, func(a, b []byte) int { return cmp.Compare(int32(order.Uint32(a)), int32(order.Uint32(b))) })
	case format.Boolean:
		least, most = bounds(plain, 1, bytes.Compare)
	case format.Double:
		float := func(b []byte) float64 { return math.Float64frombits(order.Uint64(b)) }
		least, most = bounds(plain, 8, func(a, b []byte) int { return cmp.Compare(float(a), float(b)) })
		// The format asks for bounds that take in both zeros.
		if float(least) == 0 {
			least = order.AppendUint64(nil, 1<<63)
		}
		if float(most) == 0 {
			most = order.AppendUint64(nil, 0)
		}
	default:
		least, most = integerBounds(plain)
	}
	return least, most
}

func bounds(plain []byte, width int, compare func(a, b []byte) int) (least, most []byte) {
	for least, most = plain[:width], plain[:width]; len(plain) > 0; plain = plain[width:] {
		if value := plain[:width]; compare(value, least) < 0 {
			least = value
		} else if compare(value, most) > 0 {
			most = value
		}
	}
	return least, most
}

func integerBounds(plain []byte) (_, _ []byte) {
	order, least, most := binary.LittleEndian, int64(math.MaxInt64), int64(math.MinInt64)
	for ; len(plain) >= 8; plain = plain[8:] {
		least, most = min(least, int64(order.Uint64(plain))), max(most, int64(order.Uint64(plain)))
	}
	return order.AppendUint64(nil, uint64(least)), order.AppendUint64(nil, uint64(most))
}

func stringBounds(plain []byte) (least, most []byte) {
	for value := range plainStrings(plain) {
		switch {
		case least == nil:
			least, most = value, value
		case len(value) > 0 && len(least) > 0 && least[0] < value[0] && value[0] < most[0]: // which spares most comparisons
		case bytes.Compare(value, least) < 0:
			least = value
		case bytes.Compare(value, most) > 0:
			most = value
		}
	}
	return least, most
}
