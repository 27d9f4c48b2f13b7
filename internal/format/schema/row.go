package schema

import (
	"encoding/binary"
	"math"
	"slices"
)

// Row is an encoded row: one cell for each column, in table order, key columns included.
// A nullable column's cell starts with a byte that says whether a value follows. The values:
//
//	int64      zigzag varint
//	timestamp  microseconds since 1970 UTC, as a zigzag varint
//	decimal    the digits without the point, zigzagged: a varint of the low 64 bits, then of the high 64
//	float64    IEEE 754, little-endian
//	bool       0 or 1
//	string     a varint of length<<2 | flags, then the bytes
//	date       days since 1970, as a zigzag varint
//	uuid       its 16 bytes
//	json       its text, as a string: see document.go
//	bytes      as a string, with no flags
//
// A string's flags record whether each format must escape it, so rendering seldom looks inside one.
type Row []byte

const (
	cellNull    = 0
	cellPresent = 1

	float64Bytes = 8
)

func appendStringValue(dst, text []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(text))<<flagBits|uint64(textFlags(text)))
	return append(dst, text...)
}

// endStringValue makes a value of the bytes that have been appended to dst from start on.
func endStringValue(dst []byte, start int, f flags) []byte {
	var head [binary.MaxVarintLen64]byte
	return slices.Insert(dst, start, binary.AppendUvarint(head[:0], uint64(len(dst)-start)<<flagBits|uint64(f))...)
}

func readString(b []byte) (text []byte, f flags, rest []byte) {
	head, b := readUvarint(b)
	n := head >> flagBits
	return b[:n], flags(head) & allFlags, b[n:]
}

func appendDecimalValue(dst []byte, n Number) []byte {
	sign := uint64(n.Hi >> 63)
	dst = binary.AppendUvarint(dst, (n.Lo<<1)^sign)
	return binary.AppendUvarint(dst, (uint64(n.Hi)<<1|n.Lo>>63)^sign)
}

func readDecimal(b []byte) (Number, []byte) {
	lo, b := readUvarint(b)
	hi, b := readUvarint(b)
	sign := -(lo & 1)
	return Number{Hi: int64(hi>>1 ^ sign), Lo: (lo>>1 | hi<<63) ^ sign}, b
}

func readFloat(b []byte) (float64, []byte) {
	return math.Float64frombits(binary.LittleEndian.Uint64(b)), b[float64Bytes:]
}

func readInt(b []byte) (int64, []byte) {
	u, b := readUvarint(b)
	return int64(u>>1) ^ -int64(u&1), b
}

// readUvarint is [binary.Uvarint] for trusted bytes, which makes it small enough to inline.
func readUvarint(b []byte) (u uint64, rest []byte) {
	for i := 0; ; i++ {
		u |= uint64(b[i]&0x7f) << (7 * i & 63)
		if b[i] < 0x80 {
			return u, b[i+1:]
		}
	}
}

// present steps to the value of the cell at the start of b, or past the cell if it is null.
func (c *column) present(b []byte) (rest []byte, ok bool) {
	if !c.nullable {
		return b, true
	}
	return b[1:], b[0] == cellPresent
}

// appendPresent starts a cell that has a value.
func (c *column) appendPresent(dst []byte) []byte {
	if c.nullable {
		return append(dst, cellPresent)
	}
	return dst
}

// skip steps past the cell at the start of b.
func (c *column) skip(b []byte) []byte {
	b, ok := c.present(b)
	if !ok {
		return b
	}
	switch c.kind {
	case kindInt64, kindTimestamp, kindDate:
		_, b = readUvarint(b)
	case kindString, kindJSON, kindBytes:
		_, _, b = readString(b)
	case kindUUID:
		b = b[uuidBytes:]
	case kindDecimal:
		_, b = readDecimal(b)
	case kindFloat64:
		b = b[float64Bytes:]
	case kindBool:
		b = b[1:]
	}
	return b
}

// seek returns row from the given column's cell on.
func (t *Table) seek(row Row, column int) []byte {
	for i := range column {
		row = t.columns[i].skip(row)
	}
	return row
}

// Number returns the value of an int64 or decimal column, or false if it is null.
func (t *Table) Number(row Row, column int) (n Number, ok bool) {
	for i := 0; i < column && len(row) > 0; i++ {
		row = t.columns[i].skip(row)
	}
	if len(row) == 0 { // it was stored before the column was added
		return Number{}, false
	}
	return t.columns[column].number(row)
}

func (c *column) number(cell []byte) (n Number, ok bool) {
	b, ok := c.present(cell)
	if !ok {
		return Number{}, false
	}
	if c.kind == kindDecimal {
		n, _ = readDecimal(b)
		return n, true
	}
	v, _ := readInt(b)
	return numberOf(v), true
}

// WithNumber returns a copy of row with n, which must fit, in an int64 or decimal column.
func (t *Table) WithNumber(row Row, column int, n Number) Row {
	c := &t.columns[column]
	cell := t.seek(row, column)
	out := make(Row, 0, len(row)+2*binary.MaxVarintLen64)
	out = c.appendNumberCell(append(out, row[:len(row)-len(cell)]...), n)
	return append(out, c.skip(cell)...)
}

func (c *column) appendNumberCell(dst []byte, n Number) []byte {
	dst = c.appendPresent(dst)
	if c.kind == kindDecimal {
		return appendDecimalValue(dst, n)
	}
	return binary.AppendVarint(dst, int64(n.Lo))
}
