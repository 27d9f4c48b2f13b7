// Package parquetfile turns an NDJSON export into a Parquet file, and back.
//
// A file can be continued after a crash, from the end of any row group. Parquet describes row groups only in its footer,
// so each is followed here by a trailer that describes it too. Readers go by the footer's offsets, and never see the trailers.
//
//	file    = "PAR1" (chunk... trailer)... footer
//	trailer = the row group's entry in the footer | its CRC-32 (4) | its length (4)
//
// Pages are of the first version, in zstd, with plain values or a dictionary, which is what every reader has.
// The same writes give the same bytes, whatever the number of cores and wherever the file was continued.
package parquetfile

import (
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

const (
	// A row group has groupBytes of NDJSON. A crash loses the open one, so a small export still gets about leastGroups.
	// A huge one gets at most mostGroups, which is near the format's limit.
	groupBytes              = 32 << 20
	leastGroups, mostGroups = 16, 30_000
	// convertingBytes bounds the text of the row groups that are being converted, unless one alone has more.
	convertingBytes = 512 << 20
	mostWorkers     = 6
)

// Export describes what a file is made from.
type Export struct {
	Table       schema.Definition
	Rows, Bytes int64
	Labels      map[string]string // go into the footer
}

// Writer takes an NDJSON export in whole lines, and converts several row groups at once.
// An abandoned writer needs no cleanup, because each conversion finishes by itself, and touches nothing but its own memory.
type Writer struct {
	out        io.Writer
	table      *schema.Table
	footer     format.FileMetaData // has the row groups that this writer has stored
	rows       int64
	start      int64 // where this writer began in the file
	size       int64 // of the file
	groupBytes int
	workers    int

	open       *rowGroup   // nil if no text is waiting
	converting []*rowGroup // in order
	spare      []*rowGroup
}

// NewWriter returns a writer that goes on after the first size bytes of a file. That is 0, or the end of a row group.
func NewWriter(out io.Writer, export Export, size int64) (_ *Writer, err error) {
	w := &Writer{out: out, rows: export.Rows, start: size, size: size}
	if w.table, err = schema.Compile(export.Table); err != nil {
		return nil, fmt.Errorf("this release cannot write the table as Parquet: %w", err)
	}
	def := w.table.Definition()
	if w.footer, err = emptyFooter(def, withPandasLabel(export.Labels, def.Columns)); err != nil {
		return nil, err
	}
	w.groupBytes = int(max(min(groupBytes, export.Bytes/leastGroups), export.Bytes/mostGroups, 1))
	w.workers = max(1, min(threads.Cores(), mostWorkers, convertingBytes/w.groupBytes))
	return w, nil
}

// Write takes whole lines. It stores nothing by itself: a call of [Writer.Mark] or [Writer.Close] must follow.
func (w *Writer) Write(lines []byte) (int, error) {
	if last := len(w.spare) - 1; w.open == nil && last >= 0 {
		w.open, w.spare = w.spare[last], w.spare[:last]
	} else if w.open == nil {
		g, err := newRowGroup(w.table, w.groupBytes)
		if err != nil {
			return 0, err
		}
		w.open = g
	}
	w.open.text, w.open.stored = append(w.open.text, lines...), nil
	return len(lines), nil
}

// Mark lets a row group end after the lines so far. If one does, stored is called once the file ends with it,
// during this call or a later one. The file can then be continued from its size, with the next line.
func (w *Writer) Mark(stored func()) error {
	if w.open != nil {
		w.open.stored = stored
		if len(w.open.text) >= w.groupBytes {
			w.convertOpen()
		}
	}
	return w.storeUntil(w.workers)
}

func (w *Writer) convertOpen() {
	g := w.open
	w.open, w.converting = nil, append(w.converting, g)
	contain.Go(g.convert, func(err error) { g.done <- err })
}

// Flush stores the row groups that have ended. It leaves the open one out, since the same lines must always give the same bytes.
func (w *Writer) Flush() error { return w.storeUntil(0) }

// storeUntil stores the row groups that are ready, and waits for more until at most left are still being converted.
func (w *Writer) storeUntil(left int) error {
	for len(w.converting) > left || len(w.converting) > 0 && len(w.converting[0].done) > 0 {
		g := w.converting[0]
		err := <-g.done
		if err == nil {
			err = w.store(g)
		}
		if err != nil {
			g.done <- err // so that nothing is ever stored after the gap
			return err
		}
		if g.stored != nil {
			g.stored()
		}
		g.text, w.converting, w.spare = g.text[:0], w.converting[1:], append(w.spare, g)
	}
	return nil
}

func (w *Writer) store(g *rowGroup) (err error) {
	if err := w.begin(); err != nil {
		return err
	}
	entry := g.entryAt(w.size)
	if g.out, err = appendTrailer(g.out, &entry); err != nil {
		return err
	}
	w.footer.RowGroups = append(w.footer.RowGroups, entry)
	return w.write(g.out)
}

func (w *Writer) begin() error {
	if w.size > 0 {
		return nil
	}
	return w.write([]byte(magic))
}

func (w *Writer) write(p []byte) error {
	n, err := w.out.Write(p)
	w.size += int64(n)
	return err
}

// ExpectRows gives the number of rows, for a caller that did not know it when it began.
func (w *Writer) ExpectRows(rows int64) { w.rows = rows }

// Close stores the last row group, and then the footer if the file has every row of the export.
// file reads what was there before this writer. It may be nil if that is nothing.
func (w *Writer) Close(file io.ReaderAt) error {
	if w.open != nil && len(w.open.text) > 0 {
		w.convertOpen()
	}
	if err := w.Flush(); err != nil {
		return err
	}
	earlier, err := readTrailers(file, w.start)
	if err != nil {
		return err
	}
	describe(&w.footer, append(earlier, w.footer.RowGroups...))
	if w.footer.NumRows != w.rows {
		return fmt.Errorf("the export should have %d rows, but has %d", w.rows, w.footer.NumRows)
	}
	footer, err := appendFooter(nil, &w.footer)
	if err == nil {
		err = w.begin()
	}
	if err != nil {
		return err
	}
	return w.write(footer)
}
