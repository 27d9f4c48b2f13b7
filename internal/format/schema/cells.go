package schema

import (
	"bytes"
	"math"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
)

// Value is one cell of a row, apart from the row.
type Value struct {
	Null bool
	// Number is a decimal's digits, an int64, a timestamp's microseconds, a date's days, a UUID's 128 bits,
	// a float64's bits as an int64, or a bool as 0 or 1.
	Number Number
	Text   []byte // of a string, a json value or bytes; it points into the row
}

// Printer writes one column's values as the lines of an export hold them. It lets a line be
// put together from values that are not in a [Row], with the same bytes as [Table.AppendLine].
//
// A cell is Before, and then either Null or the value. Most values stand between two of Quote, with no other change.
type Printer struct {
	Before, Null, Quote string

	kind  kind
	scale int
	json  bool
}

// Printers returns a printer for each column, and what ends a line.
func (t *Table) Printers(f base.Format) (printers []Printer, lineEnd string) {
	for i, c := range t.columns {
		p := Printer{kind: c.kind, scale: c.scale, json: f == base.NDJSON}
		if p.json {
			p.Before, p.Null = c.prefix, "null"
			if c.kind.quoted() {
				p.Quote = `"`
			}
		} else if i > 0 {
			p.Before = ","
		}
		printers = append(printers, p)
	}
	if f == base.NDJSON {
		return printers, "}\n"
	}
	return printers, "\n"
}

// AppendNumber appends a value that is given as [Value.Number], without quotes.
// It returns nil if the type has no such value.
func (p *Printer) AppendNumber(dst []byte, n Number) []byte {
	switch v := int64(n.Lo); p.kind {
	case kindInt64:
		return appendInt(dst, v)
	case kindTimestamp:
		if minMicros <= v && v <= maxMicros {
			return appendTimestamp(dst, v)
		}
	case kindDecimal:
		return appendDecimal(dst, n, p.scale)
	case kindFloat64:
		if f := math.Float64frombits(n.Lo); !math.IsNaN(f) && !math.IsInf(f, 0) {
			return appendFloat(dst, f)
		}
	case kindBool:
		return strconv.AppendBool(dst, v != 0)
	case kindDate:
		if isDate(v) {
			return appendDate(dst, v)
		}
	case kindUUID:
		return appendUUIDNumber(dst, n)
	case kindString, kindJSON, kindBytes:
	}
	return nil
}

// Escapes reports whether each value is what [AppendEscaped] gives, with Quote around it.
func (p *Printer) Escapes() bool { return p.json && p.kind == kindString }

// IsPlain reports whether every string that is made of the given bytes, and is not empty, needs only Quote around it.
func (p *Printer) IsPlain(alphabet []byte) bool {
	switch {
	case p.kind == kindBytes:
		return false
	case p.json:
		return p.kind == kindJSON || plainLen(alphabet) == len(alphabet)
	}
	return textFlags(alphabet) == 0 // which rules out the backslash of `\.`
}

// AppendSpecial appends a [Value.Text] with its escapes and quotes. If it needs only Quote around it, it appends nothing.
func (p *Printer) AppendSpecial(dst, text []byte) []byte {
	switch {
	case p.kind == kindBytes && p.json:
		return appendJSONBytes(dst, text)
	case p.kind == kindBytes:
		return AppendCSVBytes(dst, text)
	case p.Escapes():
		if n := plainLen(text); n < len(text) {
			return append(AppendEscaped(append(append(dst, '"'), text[:n]...), text[n:]), '"')
		}
	case !p.json && (bytes.IndexByte(text, ',') >= 0 || textFlags(text)&needsQuotes != 0): // the first test is far quicker
		return appendCSVString(dst, text, needsQuotes)
	}
	return dst
}
