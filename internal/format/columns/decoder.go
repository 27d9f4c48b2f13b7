package columns

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A batch is about batchBytes of text, within the bounds on its rows.
const (
	batchBytes                 = 32 << 10
	minBatchRows, maxBatchRows = 32, 512
)

// Decoder turns the blocks of one table into text of one format. It is safe for concurrent use.
type Decoder struct {
	columns []column
	lineEnd []byte // one or two bytes; padded
	// leastBytes is the least that a line can take, not counting its values.
	leastBytes int
	watcher    Watcher // may be nil
}

type column struct {
	schema.Column
	printer schema.Printer
	margins margins
}

// NewDecoder returns a decoder for a table and a format.
func NewDecoder(table *schema.Table, format base.Format) *Decoder {
	printers, lineEnd := table.Printers(format)
	d := &Decoder{lineEnd: padded(lineEnd), leastBytes: len(lineEnd)}
	for i, c := range table.Definition().Columns {
		p := printers[i]
		d.columns = append(d.columns, column{Column: c, printer: p, margins: margins{padded(p.Before + p.Quote), padded(p.Quote)}})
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

// read calls work with a reader of a block, and turns its panic into an error.
func read(block []byte, textBytes int, work func(*reader)) (err error) {
	r := spareReaders.Get().(*reader)
	defer spareReaders.Put(r)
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

// AppendText appends the lines of a block, which should take textBytes. It may overwrite 64 bytes of the capacity after them.
func (d *Decoder) AppendText(dst, block []byte, textBytes int) ([]byte, error) {
	err := read(block, textBytes, func(r *reader) { dst = d.appendLines(dst, r, textBytes) })
	return dst, err
}

func (d *Decoder) appendLines(dst []byte, r *reader, textBytes int) (text []byte) {
	require(r.skip(Mark))
	rows := r.count(textBytes / d.leastBytes)
	r.printed = slices.Grow(r.printed[:0], len(d.columns))[:len(d.columns)]
	sources := make([]source, len(d.columns))
	for i := range sources {
		sources[i] = r.column(&d.columns[i], rows, &r.printed[i])
	}
	require(len(r.rest) == 0)

	at, end := len(dst), len(dst)+textBytes
	text = slices.Grow(dst, textBytes+slack)[:end]
	for batch := min(max(rows*batchBytes/(textBytes+1), minBatchRows), maxBatchRows); rows > 0; rows -= batch {
		batch = min(batch, rows)
		for i, s := range sources {
			s.print(&r.printed[i], batch)
		}
		start, ends := at, r.lineEnds[:batch]
		if at = putLines(text, at, r.printed, d.lineEnd, ends); d.watcher != nil {
			d.watcher(text[:at], start, ends)
		}
	}
	require(at == end)
	return text
}

// column returns the source of a column's cells, which is to print them into out.
func (r *reader) column(c *column, rows int, out *cells) source {
	if !c.Nullable {
		return r.values(c, rows, out)
	}
	nulls := r.integers(rows)
	return &nullable{r.values(c, r.count(rows), out), nulls, c.printer.Before + c.printer.Null}
}

func (r *reader) values(c *column, n int, out *cells) source {
	s := newNumbers(c)
	switch c.Type {
	case schema.String, schema.JSON, schema.Bytes:
		return r.strings(c, n, out)
	case schema.Float64:
		s.places = r.count(floatBits)
	default:
	}
	if s.low = r.integers(n); c.Type == schema.Decimal || c.Type == schema.UUID {
		s.high = r.integers(n)
	}
	return s
}

// putLines copies a batch to an offset of text, which has room for slack more bytes. It notes where each line ends, and returns where the last does.
func putLines(text []byte, at int, columns []cells, lineEnd []byte, ends []int) int {
	for row := range ends {
		for rest := columns; ; rest = rest[1:] {
			var done int
			if at, done = putShortCells(text, at, rest, row); done == len(rest) {
				break
			}
			rest = rest[done:]
			long := rest[0].at(row)
			require(len(long) <= len(text)-at)
			at += copy(text[at:], long)
		}
		require(at+len(lineEnd) <= len(text))
		*(*[2]byte)(text[at : at+2]) = [2]byte(lineEnd[:2])
		at += len(lineEnd)
		ends[row] = at
	}
	return at
}

// putShortCells copies a row's cells until one is longer than slack, or does not begin within text. It returns where they end, and how many they are.
// It makes no call, so its variables stay in registers.
//
//go:noinline
func putShortCells(text []byte, at int, columns []cells, row int) (end, done int) {
	for i := range columns {
		cell := columns[i].spans[row]
		start, length := int(cell.start), int(cell.end-cell.start)
		if length > slack || at > len(text) {
			return at, i
		}
		moveSlack((*[slack]byte)(text[at:at+slack]), (*[slack]byte)(columns[i].data[start:start+slack]))
		at += length
	}
	return at, len(columns)
}
