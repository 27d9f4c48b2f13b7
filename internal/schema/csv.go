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

// Errors from [SplitRecord].
var (
	ErrOpenQuote  = errors.New("a quoted field has no closing quote")
	errAfterQuote = errors.New("text follows the closing quote of a field")
)

// SplitRecord appends the fields of one CSV record, given without its line end, to dst.
// Unlike encoding/csv it keeps "" apart from an empty field, and leaves CRLF in a field alone.
// A quote inside an unquoted field is text. The fields may point into record.
func SplitRecord(dst []Field, record []byte, delimiter byte) ([]Field, error) {
	for {
		if len(record) == 0 || record[0] != '"' {
			end := bytes.IndexByte(record, delimiter)
			if end < 0 {
				return append(dst, Field{Text: record}), nil
			}
			dst, record = append(dst, Field{Text: record[:end]}), record[end+1:]
			continue
		}
		end := QuotedLen(record)
		if end == 0 {
			return dst, ErrOpenQuote
		}
		text := record[1 : end-1]
		if bytes.IndexByte(text, '"') >= 0 {
			text = bytes.ReplaceAll(text, []byte(`""`), []byte(`"`))
		}
		dst = append(dst, Field{Text: text, Quoted: true})
		if end == len(record) {
			return dst, nil
		}
		if record[end] != delimiter {
			return dst, errAfterQuote
		}
		record = record[end+1:]
	}
}

// QuotedLen returns the length, with both quotes, of the quoted CSV field that
// starts at data[0], or 0 if it does not close.
func QuotedLen(data []byte) int {
	for n := 1; ; n++ {
		i := bytes.IndexByte(data[n:], '"')
		if i < 0 {
			return 0
		}
		if n += i + 1; n == len(data) || data[n] != '"' {
			return n
		}
	}
}

// ParseLine is the inverse of [Table.AppendLine].
func (t *Table) ParseLine(f base.Format, line []byte) (Row, error) {
	if f == base.NDJSON {
		return t.ParseRow(nil, line)
	}
	fields, err := SplitRecord(make([]Field, 0, len(t.columns)), bytes.TrimSuffix(line, []byte("\n")), ',')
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
