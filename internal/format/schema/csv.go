package schema

import (
	"bytes"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
)

// Field is one field of a CSV record.
type Field struct {
	Text   []byte // without its quotes
	Quoted bool   // tells the empty string from null
}

// Dialect is a kind of CSV. Unlike encoding/csv it keeps "" apart from an empty field and leaves
// CRLF in a field alone, so that an export reads back unchanged. A quote that does not start a
// field is text.
type Dialect struct {
	Delimiter byte
	LineEnds  LineEnds
	Padded    bool // a space follows each delimiter
	Literal   bool // every quote is text
}

var exportDialect = Dialect{Delimiter: ','}

var (
	errOpenQuote  = errors.New("a quoted field has no closing quote")
	errAfterQuote = errors.New(`text follows a closing quote (inside quotes, write a quote as "")`)
)

// RecordLen returns the length of the first record in data with its line end, or 0 if it has no end.
func (d Dialect) RecordLen(data []byte) int {
	for n, end := 0, 0; ; {
		if n >= end {
			length := d.LineEnds.FirstLen(data[n:])
			if length == 0 {
				return 0
			}
			end = n + length
		}
		i := bytes.IndexByte(data[n:end], '"')
		if i < 0 || d.Literal {
			return end
		}
		n += i
		skip := 1
		if d.startsField(data[:n]) {
			skip = quotedLen(data[n:])
			if skip == 0 {
				return 0
			}
		}
		n += skip
	}
}

// startsField reports whether a field begins after the given part of a record.
func (d Dialect) startsField(before []byte) bool {
	n := len(before)
	return n == 0 || before[n-1] == d.Delimiter || d.Padded && n > 1 && before[n-1] == ' ' && before[n-2] == d.Delimiter
}

// Split appends the fields of one record, given without its line end, to dst. They may point
// into record. With an error it returns the fields before the bad one.
func (d Dialect) Split(dst []Field, record []byte) ([]Field, error) {
	for {
		var field Field
		var end int
		field.Quoted = !d.Literal && len(record) > 0 && record[0] == '"'
		if field.Quoted {
			end = quotedLen(record)
			if end == 0 {
				return dst, errOpenQuote
			}
			if end < len(record) && record[end] != d.Delimiter {
				return dst, errAfterQuote
			}
			field.Text = record[1 : end-1]
			if bytes.IndexByte(field.Text, '"') >= 0 {
				field.Text = bytes.ReplaceAll(field.Text, []byte(`""`), []byte(`"`))
			}
		} else {
			end = bytes.IndexByte(record, d.Delimiter)
			if end < 0 {
				end = len(record)
			}
			field.Text = record[:end]
		}
		dst = append(dst, field)
		if end == len(record) {
			return dst, nil
		}
		record = record[end+1:]
		if d.Padded {
			record = bytes.TrimPrefix(record, []byte(" "))
		}
	}
}

// quotedLen returns the length, with both quotes, of the field that starts at data[0],
// or 0 if it does not close.
func quotedLen(data []byte) int {
	for n := 1; ; n++ {
		i := bytes.IndexByte(data[n:], '"')
		if i < 0 {
			return 0
		}
		n += i + 1
		if n == len(data) || data[n] != '"' {
			return n
		}
	}
}

// ParseLine is the inverse of [Table.AppendLine].
func (t *Table) ParseLine(f base.Format, line []byte) (Row, error) {
	if f == base.NDJSON {
		return t.ParseRow(nil, line)
	}
	fields, err := exportDialect.Split(make([]Field, 0, len(t.columns)), bytes.TrimSuffix(line, []byte("\n")))
	if err != nil {
		return nil, badRequest("invalid CSV: %v", err)
	}
	if len(fields) != len(t.columns) {
		return nil, badRequest("the row has %d fields, and the table has %d columns", len(fields), len(t.columns))
	}
	b := t.NewBuilder()
	for i, field := range fields {
		if len(field.Text) == 0 && !field.Quoted {
			err = b.SetNull(i)
		} else {
			err = b.Set(i, field.Text)
		}
		if err != nil {
			return nil, err
		}
	}
	return b.AppendRow(nil)
}
