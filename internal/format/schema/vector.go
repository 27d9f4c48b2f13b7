package schema

import (
	"encoding/binary"
)

// Vector is one column's cells from many rows. A null has an entry in Nulls, and no other.
type Vector struct {
	Nulls []int64 // 1 for a null and 0 for a value, if the column is nullable
	// Low is [Value.Number]'s low half, or where a string ends in Text.
	Low  []int64
	High []int64 // a decimal's or a UUID's high half, less the sign of the low
	Text []byte

	flags flags // of all of the strings together
}

// Reset empties v, and keeps its memory.
func (v *Vector) Reset() { *v = Vector{v.Nulls[:0], v.Low[:0], v.High[:0], v.Text[:0], 0} }

// AllPlain reports whether each of a vector's strings needs only Quote around it.
func (p *Printer) AllPlain(v *Vector) bool {
	switch {
	case p.kind == kindBytes:
		return false
	case p.json:
		return p.kind == kindJSON || v.flags&needsEscape == 0
	}
	return v.flags&needsQuotes == 0
}

// Scatter adds each of a row's cells to its column's vector.
func (t *Table) Scatter(vectors []Vector, row Row) {
	vectors = vectors[:len(t.columns)]
	for i := range t.columns {
		c, v := &t.columns[i], &vectors[i]
		if c.nullable {
			null := row[0] != cellPresent
			row = row[1:]
			if null {
				v.Nulls = append(v.Nulls, 1)
				continue
			}
			v.Nulls = append(v.Nulls, 0)
		}
		var low int64
		switch c.kind {
		case kindString, kindJSON, kindBytes:
			var text []byte
			var f flags
			text, f, row = readString(row)
			v.Text, v.flags = appendShort(v.Text, text), v.flags|f
			low = int64(len(v.Text))
		case kindDecimal:
			var n Number
			n, row = readDecimal(row)
			low = int64(n.Lo)
			v.High = append(v.High, n.Hi-low>>63)
		case kindUUID:
			n := uuidNumber(row)
			low, row = int64(n.Lo), row[uuidBytes:]
			v.High = append(v.High, n.Hi-low>>63)
		case kindFloat64:
			low, row = int64(binary.LittleEndian.Uint64(row)), row[float64Bytes:]
		case kindBool:
			low, row = int64(row[0]), row[1:]
		default:
			low, row = readInt(row)
		}
		v.Low = append(v.Low, low)
	}
}

// appendShort is append without its call for up to sixteen bytes. It may overwrite that much of dst's spare capacity.
func appendShort(dst, text []byte) []byte {
	const move = 16
	if len(text) > move || cap(text) < move || cap(dst)-len(dst) < move {
		return append(dst, text...)
	}
	*(*[move]byte)(dst[len(dst):][:move]) = *(*[move]byte)(text[:move])
	return dst[:len(dst)+len(text)]
}

// Gather is the inverse of [Table.Scatter]. It appends so many rows to dst, and where each ends to ends. taken is room for a number for each column.
func (t *Table) Gather(dst []byte, ends []int, vectors []Vector, rows int, taken []int) ([]byte, []int) {
	vectors, taken = vectors[:len(t.columns)], taken[:len(t.columns)]
	clear(taken)
	for row := range rows {
		for i := range t.columns {
			c, v, at := &t.columns[i], &vectors[i], taken[i]
			if c.nullable && v.Nulls[row] != 0 {
				dst = append(dst, cellNull)
				continue
			}
			dst, taken[i] = c.appendPresent(dst), at+1
			switch low := v.Low[at]; c.kind {
			case kindString, kindJSON:
				dst = appendStringValue(dst, v.text(at))
			case kindBytes:
				dst = append(binary.AppendUvarint(dst, uint64(len(v.text(at)))<<flagBits), v.text(at)...)
			case kindDecimal:
				dst = appendDecimalValue(dst, Number{Hi: v.High[at] + low>>63, Lo: uint64(low)})
			case kindUUID:
				dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(v.High[at]+low>>63)), uint64(low))
			case kindFloat64:
				dst = binary.LittleEndian.AppendUint64(dst, uint64(low))
			case kindBool:
				dst = append(dst, byte(low))
			default:
				dst = binary.AppendVarint(dst, low)
			}
		}
		ends = append(ends, len(dst))
	}
	return dst, ends
}

func (v *Vector) text(i int) []byte {
	if i == 0 {
		return v.Text[:v.Low[0]]
	}
	return v.Text[v.Low[i-1]:v.Low[i]]
}
