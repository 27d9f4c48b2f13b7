package schema

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/format/ends"
)

// Scanner reads the values back from an NDJSON export. It takes only lines as [Table.AppendLine] writes them, with the columns
// in order and no spaces, which makes it several times quicker than [Table.ParseRow]. It is not safe for concurrent use.
type Scanner struct {
	table    *Table
	text     []byte
	at       int
	escape   int // no backslash lies between at and here
	values   []Value
	unquoted []byte
}

var errNotString = errors.New("is not a string")

// NewScanner returns a scanner of whole lines.
func (t *Table) NewScanner(text []byte) *Scanner {
	return &Scanner{table: t, text: text, values: make([]Value, len(t.columns))}
}

// Offset returns how many bytes have been read.
func (s *Scanner) Offset() int { return s.at }

// Next returns the cells of the next line, in table order. They are valid until the next call.
func (s *Scanner) Next() ([]Value, error) {
	s.unquoted = s.unquoted[:0]
	for i := range s.values {
		c, v := &s.table.columns[i], &s.values[i]
		if !s.skip(c.prefix) {
			return nil, fmt.Errorf("a row has %s in the place of the column %q", Excerpt(s.text[s.at:]), c.name)
		}
		v.Null = c.nullable && s.skip("null")
		if v.Null {
			continue
		}
		start := s.at
		if err := s.value(c, v); err != nil {
			return nil, fmt.Errorf("column %q: %s %w", c.name, Excerpt(s.text[start:]), err)
		}
	}
	if !s.skip("}\n") {
		return nil, fmt.Errorf("a row has %s in the place of its end", Excerpt(s.text[s.at:]))
	}
	return s.values, nil
}

func (s *Scanner) skip(expected string) bool {
	end := s.at + len(expected)
	if end > len(s.text) || string(s.text[s.at:end]) != expected {
		return false
	}
	s.at = end
	return true
}

func (s *Scanner) value(c *column, v *Value) (err error) {
	if c.kind.quoted() {
		if v.Text, err = s.quoted(); err != nil {
			return err
		}
	}
	var n int64
	switch c.kind {
	case kindString:
		return nil
	case kindDecimal:
		v.Number, err = parseDecimal(v.Text, c.scale)
		return err
	case kindJSON:
		v.Text = s.text[s.at:][:ends.OfJSON(s.text[s.at:], 1)]
		s.at += len(v.Text)
		return nil
	case kindBytes:
		had := len(s.unquoted)
		s.unquoted, err = appendDecodedBytes(s.unquoted, v.Text)
		v.Text = s.unquoted[had:]
		return err
	case kindUUID:
		id, err := parseUUID(v.Text)
		v.Number = uuidNumber(id[:])
		return err
	case kindDate:
		n, err = parseDate(v.Text)
	case kindTimestamp:
		n, err = parseTimestamp(v.Text)
	case kindInt64:
		n, err = s.integer()
	case kindFloat64:
		var f float64
		f, err = strconv.ParseFloat(string(s.numeral()), 64)
		n, err = int64(math.Float64bits(f)), numeralError(err, errNotFloat, errFloatRange)
	case kindBool:
		if s.skip("true") {
			n = 1
		} else if !s.skip("false") {
			err = errNotBool
		}
	}
	v.Number = numberOf(n)
	return err
}

// numeral takes all up to the next member, or to the end of the object.
func (s *Scanner) numeral() []byte {
	text, end := s.text[s.at:], 0
	for end < len(text) && text[end] != ',' && text[end] != '}' {
		end++
	}
	s.at += end
	return text[:end]
}

func (s *Scanner) integer() (int64, error) {
	const safeDigits = 18 // which cannot overflow
	start, sign := s.at, int64(1)
	if s.skip("-") {
		sign = -1
	}
	text, n, digits := s.text[s.at:], int64(0), 0
	for ; digits < len(text) && text[digits]-'0' <= 9; digits++ {
		n = 10*n + int64(text[digits]-'0')
	}
	s.at += digits
	if 0 < digits && digits <= safeDigits {
		return sign * n, nil
	}
	n, err := strconv.ParseInt(string(s.text[start:s.at]), 10, 64)
	return n, numeralError(err, errNotInt, errIntRange)
}

// quoted takes a JSON string, and returns its text.
func (s *Scanner) quoted() (text []byte, err error) {
	if s.at == len(s.text) || s.text[s.at] != '"' {
		return nil, errNotString
	}
	start := s.at + 1
	if s.escape < start { // one search serves all the strings up to the next backslash
		s.escape = start + bytes.IndexByte(s.text[start:], '\\')
		if s.escape < start {
			s.escape = len(s.text)
		}
	}
	if n := bytes.IndexByte(s.text[start:s.escape], '"'); n >= 0 {
		s.at = start + n + 1
		return s.text[start : start+n], nil
	}
	end := s.escape
	for ; end < len(s.text) && s.text[end] != '"'; end++ {
		if s.text[end] == '\\' {
			end++
		}
	}
	s.at = min(end+1, len(s.text))
	had := len(s.unquoted)
	if s.unquoted, err = jsontext.AppendUnquote(s.unquoted, s.text[start-1:s.at]); err != nil {
		return nil, errNotString
	}
	return s.unquoted[had:], nil
}

// AppendChangedColumns appends the positions of the columns in which two lines of an NDJSON export differ. It parses no value, and trusts both lines.
func (t *Table) AppendChangedColumns(dst []int, was, now []byte) []int {
	for i := 0; i < len(t.columns) && !bytes.Equal(was, now); i++ {
		was, now = was[len(t.columns[i].prefix):], now[len(t.columns[i].prefix):]
		old := was[:ends.OfJSON(was, 1)]
		n := len(old)
		if !bytes.HasPrefix(now, was[:n+1]) { // with what ends the value
			dst, n = append(dst, i), ends.OfJSON(now, 1)
		}
		was, now = was[len(old):], now[n:]
	}
	return dst
}
