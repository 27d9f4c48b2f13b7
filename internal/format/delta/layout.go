package delta

import (
	"bytes"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Layout is where the cells stand in the lines of one table and format. It is safe for concurrent use.
type Layout struct {
	table    *schema.Table
	format   base.Format
	columns  []schema.Column
	printers []schema.Printer
	lineEnd  string
	key      []int
	// quoteBytes is how long a quote is within a JSON value. CSV doubles it.
	quoteBytes int
	decoder    func() *columns.Decoder
}

// NewLayout returns the layout of a table's lines.
func NewLayout(table *schema.Table, format base.Format) *Layout {
	definition := table.Definition()
	l := &Layout{table: table, format: format, columns: definition.Columns, quoteBytes: 1}
	l.printers, l.lineEnd = table.Printers(format)
	l.decoder = sync.OnceValue(func() *columns.Decoder { return columns.NewDecoder(table, format) })
	for _, name := range definition.PrimaryKey {
		column, _ := table.Column(name)
		l.key = append(l.key, column)
	}
	if format == base.CSV {
		l.quoteBytes = 2
	}
	return l
}

// span is some bytes of a line.
type span struct{ start, end int32 }

func (s span) in(line []byte) []byte { return line[s.start:s.end] }

// split finds each column's cell in a line. If that is not one of the table's, it leaves all cells empty.
// It takes the last cell to be all that is left, and checks no value.
func (l *Layout) split(cells []span, line []byte) {
	at, end := 0, len(line)-len(l.lineEnd)
	for i := range cells {
		before := l.printers[i].Before
		if end-at < len(before) || string(line[at:at+len(before)]) != before {
			clear(cells)
			return
		}
		start := at + len(before)
		switch {
		case i == len(cells)-1:
			at = end
		case l.format == base.CSV:
			at = start + csvLen(line[start:end])
		default:
			at = start + jsonLen(line[start:end], 1)
		}
		cells[i] = span{int32(start), int32(at)}
	}
}

func (l *Layout) keyHash(line []byte, cells []span) (hash uint32) {
	const odd = 0x9e3779b1
	for _, column := range l.key {
		hash = hash*odd + uint32(xxh3.Hash(cells[column].in(line)))
	}
	return hash
}

// csvLen returns the length of the field that text begins with.
func csvLen(text []byte) int {
	at := 0
	for at < len(text) && text[at] == '"' {
		at += 1 + lenUpTo(text[at+1:], '"') + 1
	}
	at = min(at, len(text))
	return at + lenUpTo(text[at:], ',')
}

func lenUpTo(text []byte, end byte) int {
	if n := bytes.IndexByte(text, end); n >= 0 {
		return n
	}
	return len(text)
}

// jsonLen returns the length of the value that text begins with, in which each quote takes quoteBytes.
func jsonLen(text []byte, quoteBytes int) int {
	for at, depth := 0, 0; at < len(text); at++ {
		switch text[at] {
		case '"':
			at += stringLen(text[at:], quoteBytes) - 1
			if depth == 0 {
				return at + 1
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth == 0 {
				return at
			}
			depth--
		case ',':
			if depth == 0 {
				return at
			}
		}
	}
	return len(text)
}

// stringLen is [jsonLen] for a string.
func stringLen(text []byte, quoteBytes int) int {
	for at := quoteBytes; at < len(text); at += quoteBytes {
		at += lenUpTo(text[at:], '"')
		escapes := 0
		for text[at-1-escapes] == '\\' { // the opening quote ends this
			escapes++
		}
		if escapes%2 == 0 {
			return min(at+quoteBytes, len(text))
		}
	}
	return len(text)
}

// resized returns n elements of any value, in the memory of s if that is enough.
func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
