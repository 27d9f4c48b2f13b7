package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	accountPrefix = "acct-"
	// A UUID key is of version 7. Its time, in milliseconds, is firstMilli plus idMillis for each id, and a little.
	firstMilli, idMillis = 1_767_225_600_000, 8
)

// Without returns a ledger that renders its rows without some of the shape's own columns.
func (l *Ledger) Without(names ...string) *Ledger {
	narrow := *l
	narrow.columns = slices.Clone(l.columns)
	for i := range narrow.columns {
		c := &narrow.columns[i]
		c.hidden = c.hidden || slices.Contains(names, c.Name)
	}
	return &narrow
}

// Header returns what comes before the first row of an export.
func (l *Ledger) Header(f base.Format) (header []byte) {
	if f != base.CSV {
		return nil
	}
	for _, c := range l.Table("").Columns {
		header = append(append(header, c.Name...), ',')
	}
	header[len(header)-1] = '\n'
	return header
}

// AppendJSON appends a row as a JSON object.
func (l *Ledger) AppendJSON(dst []byte, row Row) []byte { return l.AppendLine(dst, base.NDJSON, row) }

// AppendLine appends a row as an export holds it, without the final LF. In CSV it may span lines.
func (l *Ledger) AppendLine(dst []byte, f base.Format, row Row) []byte {
	p, r := &inJSON, l.random(row.ID, row.Revision)
	if f == base.CSV {
		p = &inCSV
	}
	r.next() // the opening balance
	dst = l.appendID(dst, p, row.ID)
	shown := row.Revision
	if l.Shape == Tasks {
		shown = 0
	}
	dst = strconv.AppendUint(append(dst, p.revision...), uint64(shown), 10)
	dst = strconv.AppendInt(append(dst, p.balance...), row.Balance, 10)
	dst = append(appendTenant(append(dst, p.tenant...), l.Tenant(row.ID)), p.quote...)
	for i := range l.columns {
		c, before := &l.columns[i], len(dst)
		if c.byRevision != nil {
			c = new(text(c.Name, literal(c.byRevision[row.Revision%uint32(len(c.byRevision))])))
		}
		dst = c.append(dst, f, &r)
		if l.columns[i].hidden { // it is made up all the same, since later columns draw after it
			dst = dst[:before]
		}
	}
	return append(dst, p.end...)
}

// punctuation is what a format puts around the columns that every shape has.
type punctuation struct{ id, revision, balance, tenant, quote, end string }

var (
	inJSON = punctuation{`{"id":`, `,"revision":`, `,"balance":`, `,"tenant":"`, `"`, "}"}
	inCSV  = punctuation{"", ",", ",", ",", "", ""}
)

// append appends a comma and the column's cell.
func (c *column) append(dst []byte, f base.Format, r *random) []byte {
	null := c.Nullable && r.below(100) >= c.filledPercent
	if f == base.CSV {
		dst = append(dst, ',')
		if null {
			return dst
		}
		return quoteField(c.value(dst, r), len(dst))
	}
	dst = append(append(append(dst, `,"`...), c.Name...), `":`...)
	switch {
	case null:
		return append(dst, "null"...)
	case c.Type == schema.Int64 || c.Type == schema.Float64 || c.Type == schema.Bool || c.Type == schema.JSON:
		return c.value(dst, r)
	}
	return appendString(dst, r, c.value)
}

// appendString appends a value as a JSON string. The only control character that values have is LF.
func appendString(dst []byte, r *random, v value) []byte {
	start := len(dst) + 1
	dst = v(append(dst, '"'), r)
	if text := dst[start:]; hasAny(text, '"', '\n', '\\') {
		for _, b := range text {
			switch b {
			case '\n':
				dst = append(dst, `\n`...)
			case '"', '\\':
				dst = append(dst, '\\', b)
			default:
				dst = append(dst, b)
			}
		}
		dst = slices.Delete(dst, start, start+len(text))
	}
	return append(dst, '"')
}

// quoteField makes a CSV field of the text from start on. No value is empty.
func quoteField(dst []byte, start int) []byte {
	text := dst[start:]
	if !hasAny(text, ',', '"', '\n') {
		return dst
	}
	dst = append(dst, '"')
	for part := range bytes.SplitAfterSeq(text, []byte(`"`)) {
		dst = append(append(dst, part...), '"') // which doubles a quote, or ends the field
	}
	return slices.Delete(dst, start, start+len(text))
}

func hasAny(text []byte, a, b, c byte) bool {
	return bytes.IndexByte(text, a) >= 0 || bytes.IndexByte(text, b) >= 0 || bytes.IndexByte(text, c) >= 0
}

// AppendKey appends a row's primary key as a JSON object.
func (l *Ledger) AppendKey(dst []byte, id int64) []byte {
	dst = l.appendID(dst, &inJSON, id)
	if l.Key == CompositeKey {
		dst = append(appendTenant(append(dst, inJSON.tenant...), l.Tenant(id)), '"')
	}
	return append(dst, '}')
}

func (l *Ledger) appendID(dst []byte, p *punctuation, id int64) []byte {
	dst = append(dst, p.id...)
	switch l.Key {
	case StringKey:
		dst = appendDigits(append(append(dst, p.quote...), accountPrefix...), uint64(id), 12)
	case UUIDKey:
		r := l.random(^id, 0)
		dst = appendUUID(append(dst, p.quote...), &r)
		text, milli := dst[len(dst)-uuidLen:], uint64(firstMilli+id*idMillis)+r.below(idMillis)
		for _, place := range slices.Backward(uuidPlaces[:12]) {
			text[place], milli = hexDigits[milli&15], milli>>4
		}
		text[14] = '7'
	default:
		return strconv.AppendInt(dst, id, 10)
	}
	return append(dst, p.quote...)
}

// ParseJSON recovers a row from what AppendJSON wrote. It reads only the first three columns.
func ParseJSON(line []byte) (Row, error) {
	var numbers [3]int64
	rest := line
	for i, before := range [...]string{inJSON.id, inJSON.revision[1:], inJSON.balance[1:]} {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(","))
		var err error
		if numbers[i], err = parseNumber(bytes.Trim(bytes.TrimPrefix(field, []byte(before)), `"`)); err != nil {
			return Row{}, fmt.Errorf("not a ledger row: %.80q", line)
		}
	}
	return Row{ID: numbers[0], Revision: uint32(numbers[1]), Balance: numbers[2]}, nil
}

// parseNumber reads a number, or an id in any key shape.
func parseNumber(field []byte) (int64, error) {
	if len(field) == uuidLen {
		milli, err := strconv.ParseInt(string(field[:8])+string(field[9:13]), 16, 64)
		return (milli - firstMilli) / idMillis, err
	}
	return strconv.ParseInt(string(bytes.TrimPrefix(field, []byte(accountPrefix))), 10, 64)
}
