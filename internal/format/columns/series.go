package columns

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Series packs one column's cells apart from their rows, as a block of a table that has no other column. It takes and gives each cell as it
// stands in a line. Numbers are packed as numbers, and strings with their escapes, so that a series of strings can hold any bytes.
// It is safe for concurrent use.
type Series struct {
	table       *schema.Table
	null, quote string
	isText      bool
	decoder     *Decoder
}

// RawSeries takes any bytes for a cell.
var RawSeries = NewSeries(schema.Column{Type: schema.JSON}, base.NDJSON)

// NewSeries returns the series of a compiled table's column in a format.
func NewSeries(c schema.Column, format base.Format) *Series {
	printers, _ := schema.Alone(c).Printers(format)
	s := &Series{null: printers[0].Null, quote: printers[0].Quote}
	s.isText = c.Type == schema.String || c.Type == schema.JSON || c.Type == schema.Bytes
	if s.isText {
		c.Type, format = schema.JSON, base.NDJSON // which is printed as it is
	}
	s.table = schema.Alone(c)
	printers, _ = s.table.Printers(format)
	only := column{Column: c, printer: printers[0], margins: schema.NewMargins(s.quote, s.quote), null: padded(s.null)}
	s.decoder = &Decoder{columns: []column{only}, lineEnd: []byte{'\n'}, leastBytes: 1}
	return s
}

// AppendSeries appends the block of some cells, and returns the length that [Series.Cells] needs. worked is as for [Encoder.AppendBlock].
func (e *Encoder) AppendSeries(dst []byte, s *Series, cells [][]byte, worked func(bytes int)) (_ []byte, textBytes int, err error) {
	e.Reset(s.table)
	v, nullable, builder := &e.vectors[0], e.columns[0].Nullable, s.table.NewBuilder()
	var row schema.Row
	for _, cell := range cells {
		textBytes += len(cell) + 1
		switch {
		case nullable && string(cell) == s.null:
			v.Nulls, e.rows = append(v.Nulls, 1), e.rows+1
		case len(cell) < 2*len(s.quote):
			return nil, 0, ErrMalformed
		case s.isText:
			v.Text = append(v.Text, cell[len(s.quote):len(cell)-len(s.quote)]...)
			v.Nulls, v.Low, e.rows = append(v.Nulls, 0), append(v.Low, int64(len(v.Text))), e.rows+1
		default:
			builder.Reset()
			if err := builder.Set(0, cell[len(s.quote):len(cell)-len(s.quote)]); err != nil {
				return nil, 0, err
			}
			if row, err = builder.AppendRow(row[:0]); err != nil {
				return nil, 0, err
			}
			e.Add(row)
			worked(len(cell))
		}
	}
	return e.AppendBlock(dst, worked), textBytes, nil
}

// Cells returns the cells of a series' block.
func (s *Series) Cells(block []byte, textBytes int) (Lines, error) {
	lines, err := s.decoder.Lines(block, textBytes)
	lines.trim = 1
	return lines, err
}

// Lines gives the lines of a block, or the cells of a series, one after another.
type Lines struct {
	text     []byte
	ends     []int
	at, trim int
}

// Lines returns the lines of a block, which should take textBytes.
func (d *Decoder) Lines(block []byte, textBytes int) (l Lines, err error) {
	d = d.WithWatcher(func(_ []byte, _ int, ends []int) { l.ends = append(l.ends, ends...) })
	l.text, err = d.AppendText(nil, block, textBytes)
	if err != nil {
		return Lines{}, err
	}
	return l, nil
}

// Next returns the next one, if there is one.
func (l *Lines) Next() (_ []byte, ok bool) {
	if len(l.ends) == 0 {
		return nil, false
	}
	start := l.at
	l.at, l.ends = l.ends[0], l.ends[1:]
	return l.text[start : l.at-l.trim], true
}
