package schema

import (
	"slices"
	"strconv"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// maxScalarBytes bounds a rendered value of a fixed size: a decimal with its
// sign, leading zero, point and quotes, and the brace that may follow it.
const maxScalarBytes = MaxDigits + len(`"-0."}`)

// Header returns the bytes that precede the first row, with their LF. NDJSON has none.
func (t *Table) Header(f base.Format) []byte {
	if f == base.CSV {
		return slices.Clone(t.csvHeader)
	}
	return nil
}

// AppendLine appends row as an export holds it, with its LF.
func (t *Table) AppendLine(dst []byte, f base.Format, row Row) []byte {
	if f == base.CSV {
		return t.appendCSV(dst, row)
	}
	return t.appendNDJSON(dst, row)
}

func (t *Table) appendNDJSON(dst, row []byte) []byte {
	for i := range t.columns {
		c := &t.columns[i]
		dst = append(dst, c.prefix...)
		var ok bool
		if row, ok = c.present(row); ok {
			dst, row = c.appendJSON(dst, row)
		} else {
			dst = append(dst, "null"...)
		}
	}
	return append(dst, '}', '\n')
}

// AppendObject appends row as the JSON object of a put. It leaves out the nulls.
func (t *Table) AppendObject(dst []byte, row Row) []byte {
	start := len(dst)
	for i := range t.columns {
		c := &t.columns[i]
		var ok bool
		if row, ok = c.present(row); ok {
			dst, row = c.appendJSON(append(append(append(dst, ','), c.member...), ':'), row)
		}
	}
	dst[start] = '{' // a key is never null
	return append(dst, '}')
}

func (t *Table) appendCSV(dst, row []byte) []byte {
	for i := range t.columns {
		c := &t.columns[i]
		var ok bool
		switch row, ok = c.present(row); {
		case !ok:
		case c.kind == kindString:
			text, f, rest := readString(row)
			dst, row = appendCSVString(dst, text, f), rest
		default:
			dst, row = c.appendText(dst, row)
		}
		dst = append(dst, ',')
	}
	dst[len(dst)-1] = '\n'
	return dst
}

// appendJSON writes the value at the start of b as JSON, and steps past it.
func (c *column) appendJSON(dst, b []byte) (out, rest []byte) {
	switch {
	case c.kind == kindString:
		text, f, rest := readString(b)
		return appendJSONString(dst, text, f), rest
	case c.kind >= kindJSON:
		value, _, rest := readString(b)
		if c.kind == kindBytes {
			return appendJSONBytes(dst, value), rest
		}
		return append(dst, value...), rest
	case c.kind.quoted():
		dst, b = c.appendText(append(dst, '"'), b)
		return append(dst, '"'), b
	default:
		return c.appendText(dst, b)
	}
}

// appendText writes the value at the start of b as CSV, and steps past it. A scalar has the same text in JSON.
func (c *column) appendText(dst, b []byte) (out, rest []byte) {
	switch c.kind {
	case kindInt64:
		v, rest := readInt(b)
		return appendInt(dst, v), rest
	case kindTimestamp:
		v, rest := readInt(b)
		return appendTimestamp(dst, v), rest
	case kindDecimal:
		v, rest := readDecimal(b)
		return appendDecimal(dst, v, c.scale), rest
	case kindFloat64:
		v, rest := readFloat(b)
		return appendFloat(dst, v), rest
	case kindBool:
		return strconv.AppendBool(dst, b[0] != 0), b[1:]
	case kindDate:
		v, rest := readInt(b)
		return appendDate(dst, v), rest
	case kindUUID:
		return AppendUUID(dst, b), b[uuidBytes:]
	case kindBytes:
		value, _, rest := readString(b)
		return AppendCSVBytes(dst, value), rest
	default:
		text, f, rest := readString(b)
		return appendCSVString(dst, text, f), rest
	}
}

// linePair is one row in both formats.
type linePair struct{ json, csv []byte }

// linePairs lends buffers to [Table.Measure]. Buffers on the stack would escape to the heap when they are passed to package crc32.
var linePairs = sync.Pool{New: func() any { return new(linePair) }}

// Measure returns what row adds to an export in each format.
func (t *Table) Measure(row Row) base.Totals {
	lines := linePairs.Get().(*linePair)
	json, csv := t.appendBoth(lines.json[:0], lines.csv[:0], row)
	totals := base.Totals{Rows: 1, In: [2]base.Size{
		base.NDJSON: {Bytes: int64(len(json)), Checksum: uint64(LineCRC(json))},
		base.CSV:    {Bytes: int64(len(csv)), Checksum: Checksum(csv)},
	}}
	lines.json, lines.csv = json, csv
	linePairs.Put(lines)
	return totals
}

// appendBoth renders row in both formats, and formats each number and time only once.
func (t *Table) appendBoth(json, csv, row []byte) (_, _ []byte) {
	for i := range t.columns {
		c := &t.columns[i]
		json = append(json, c.prefix...)
		var ok bool
		switch row, ok = c.present(row); {
		case !ok:
			json = append(json, "null"...)
		case c.kind == kindString:
			text, f, rest := readString(row)
			json, csv, row = appendJSONString(json, text, f), appendCSVString(csv, text, f), rest
		case c.kind >= kindJSON:
			json, _ = c.appendJSON(json, row)
			csv, row = c.appendText(csv, row)
		default:
			start := len(csv)
			csv, row = c.appendText(csv, row)
			if c.kind.quoted() {
				json = appendJSONString(json, csv[start:], 0)
			} else {
				json = append(json, csv[start:]...)
			}
		}
		csv = append(csv, ',')
	}
	csv[len(csv)-1] = '\n'
	return append(json, '}', '\n'), csv
}
