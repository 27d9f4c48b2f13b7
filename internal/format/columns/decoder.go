package columns

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Decoder turns the blocks of one table into text of one format. It is safe for concurrent use.
type Decoder struct {
	columns []column
	lineEnd []byte // one or two bytes
	// leastBytes is the least that a line can take, not counting its values.
	leastBytes int
	watcher    Watcher // may be nil
}

type column struct {
	schema.Column
	printer schema.Printer
	margins schema.Margins
	lead    constant // what the margins have no room for, which is seldom anything
	null    constant
}

// NewDecoder returns a decoder for a table and a format.
func NewDecoder(table *schema.Table, format base.Format) *Decoder {
	printers, lineEnd := table.Printers(format)
	d := &Decoder{lineEnd: []byte(lineEnd), leastBytes: len(lineEnd)}
	for i, c := range table.Definition().Columns {
		p := printers[i]
		lead := max(len(p.Before+p.Quote)-schema.MaxMarginBytes, 0)
		before := p.Before[lead:]
		d.columns = append(d.columns, column{c, p, schema.NewMargins(before+p.Quote, p.Quote), padded(p.Before[:lead]), padded(before + p.Null)})
		d.leastBytes += len(p.Before)
	}
	return d
}

// Watcher is shown each few rows as soon as they have been written, while they are in the processor's cache.
// They are the end of text, from start on, and each ends at one of ends.
type Watcher func(text []byte, start int, ends []int)

// WithWatcher returns a decoder that also shows its rows to w.
func (d *Decoder) WithWatcher(w Watcher) *Decoder {
	watched := *d
	watched.watcher = w
	return &watched
}

var spareReaders = sync.Pool{New: func() any { return new(reader) }}

// read has work read a block, and turns its panic into an error.
func (r *reader) read(block []byte, textBytes int, work func(*reader)) (err error) {
	defer func() {
		if failure := recover(); failure == (malformed{}) {
			err = ErrMalformed
		} else if failure != nil {
			err = fmt.Errorf("%w: %v", ErrMalformed, failure)
		}
	}()
	require(0 <= textBytes && textBytes <= MaxTextBytes)
	r.reset(block, textBytes)
	work(r)
	return nil
}

// AppendText appends the lines of a block, which should take textBytes.
func (d *Decoder) AppendText(dst, block []byte, textBytes int) ([]byte, error) {
	r := spareReaders.Get().(*reader)
	defer spareReaders.Put(r)
	err := r.read(block, textBytes, func(r *reader) { dst = d.appendLines(dst, r, textBytes, true) })
	return dst, err
}

// EachBatch shows use the lines of a block, a few at a time. They last until it returns.
// It works in the encoder's memory, since a node bounds its encoders, while spare readers grow with its cores.
func (e *Encoder) EachBatch(d *Decoder, block []byte, textBytes int, use func(lines []byte)) error {
	d = d.WithWatcher(func(text []byte, _ int, _ []int) { use(text) })
	return e.reader.read(block, textBytes, func(r *reader) { r.batchText = d.appendLines(r.batchText[:0], r, textBytes, false) })
}

// appendLines drops each batch once the watcher has seen it, unless keep is set.
func (d *Decoder) appendLines(dst []byte, r *reader, textBytes int, keep bool) (text []byte) {
	require(r.skip(Mark))
	rows := r.count(textBytes / d.leastBytes)
	sources := d.sources(func(i int) source { return r.column(&d.columns[i], rows) })
	require(len(r.rest) == 0)

	end := len(dst) + textBytes
	text = dst
	if keep {
		text = slices.Grow(dst, textBytes)
	}
	for batch := BatchRows(rows, textBytes); rows > 0; rows -= batch {
		start := len(text)
		var ends []int
		text, ends = r.lines.append(text, end, sources, d.lineEnd, min(batch, rows))
		if d.watcher != nil {
			d.watcher(text, start, ends)
		}
		if !keep {
			text, end = text[:start], end-(len(text)-start)
		}
	}
	require(len(text) == end)
	return text
}

// sources returns all that writes to a line before its end, given the source of each column.
func (d *Decoder) sources(ofColumn func(i int) source) []source {
	sources := make([]source, 0, len(d.columns))
	for i := range d.columns {
		if lead := d.columns[i].lead; len(lead) > 0 {
			sources = append(sources, lead)
		}
		sources = append(sources, ofColumn(i))
	}
	return sources
}

// column returns the source of a column's cells.
func (r *reader) column(c *column, rows int) source {
	if !c.Nullable {
		return r.values(c, rows)
	}
	nulls := r.integers(rows)
	return &nullable{values: r.values(c, r.count(rows)), nulls: nulls, null: c.null}
}

func (r *reader) values(c *column, n int) source {
	s := &numbers{column: c, places: floatBits}
	switch c.Type {
	case schema.String, schema.JSON, schema.Bytes:
		return r.strings(c, n)
	case schema.Float64:
		s.places = r.count(floatBits)
	default:
	}
	low := r.integers(n)
	if c.Type == schema.Decimal || c.Type == schema.UUID {
		s.low, s.high = low, r.integers(n)
		return s
	}
	distinct := low.dictionary
	if distinct == nil && (c.Type == schema.Int64 || c.Type == schema.Bool || s.places != floatBits) { // which have a text for any integer
		distinct = low.possible()
	}
	s.low = new(listed(distinct))
	if short := r.labels(s, len(distinct), n); short != nil {
		return &labels{short, low.asIndexes()}
	}
	s.low = low
	return s
}
