package delta

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/ends"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Layout is where the cells stand in the lines of one table and format. It is safe for concurrent use.
type Layout struct {
	table    *schema.Table
	format   base.Format
	columns  []schema.Column
	printers []schema.Printer
	shapes   []cellShape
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
	for i, c := range l.columns {
		l.shapes = append(l.shapes, shapeOf(c, l.printers[i]))
	}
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

// split finds the cells of a line's first columns. It is the inner loop of both sides, and checks nothing:
// a line that is not one of the table's only gives cells that match no other's.
func (l *Layout) split(cells []span, line []byte) {
	line = line[:max(len(line)-len(l.lineEnd), 0)]
	at := 0
	for i, shape := range l.shapes[:len(cells)] {
		start := min(at+shape.before, len(line))
		switch rest := line[start:]; {
		case i == len(l.shapes)-1:
			at = len(line)
		case 0 < shape.usual && shape.usual < len(rest) && rest[shape.usual] == ',' && rest[0] != shape.nullStart:
			at = start + shape.usual
		case shape.hasNoComma:
			at = start + ends.UpTo(rest, ',')
		case l.format == base.CSV:
			at = start + ends.OfCSV(rest)
		default:
			at = start + ends.OfJSON(rest, 1)
		}
		cells[i] = span{int32(start), int32(at)}
	}
}

// cellShape is what a column's type says of its cells.
type cellShape struct {
	before     int // the bytes between it and the cell before
	usual      int // its length unless it is null, if that is fixed
	nullStart  byte
	hasNoComma bool
}

func shapeOf(c schema.Column, p schema.Printer) cellShape {
	s := cellShape{before: len(p.Before), nullStart: (p.Null + ",")[0], hasNoComma: c.Type != schema.String && c.Type != schema.JSON && c.Type != schema.Bytes}
	if c.Type == schema.UUID || c.Type == schema.Date || c.Type == schema.Timestamp {
		s.usual = len(p.AppendNumber(nil, schema.Number{})) + 2*len(p.Quote)
	}
	return s
}

// cellsFor returns room for the cells up to the last that the key or some fields need.
func (l *Layout) cellsFor(fields []field) []span {
	last := slices.Max(l.key)
	if len(fields) > 0 {
		last = max(last, fields[len(fields)-1].column)
	}
	return make([]span, last+1)
}

func (l *Layout) keyHash(line []byte, cells []span) (hash uint32) {
	const odd = 0x9e3779b1
	for _, column := range l.key {
		hash = hash*odd + uint32(xxh3.Hash(cells[column].in(line)))
	}
	return hash
}

// resized returns n elements of any value, in the memory of s if that is enough.
func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
