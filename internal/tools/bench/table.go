package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

const (
	batchRows, batchBytes = 2000, 512 << 10
	batchesPerNode        = 8 // in flight while loading

	// A new table's ranges start at half of the size that splits them, or smaller to reach every node.
	rangeBytes    = 128 << 20
	rangesPerNode = 4
	minRangeRows  = 1000
)

// prepareTable is worker 0's first step. It returns the number of ranges to load,
// which is 0 if it has taken over the table of an earlier run.
func (w *worker) prepareTable(ctx context.Context, nodes int64) (ranges int64, err error) {
	name, l := w.cfg.Table, w.ledger
	if w.cfg.Reload {
		if err := w.client.DeleteTable(ctx, name); err != nil && client.CodeOf(err) != client.TableNotFound {
			return 0, err
		}
	}
	_, err = w.client.Table(ctx, name)
	exists := err == nil
	if !exists && client.CodeOf(err) != client.TableNotFound {
		return 0, err
	}
	if err := w.client.CreateTable(ctx, l.Table(name)); err != nil { // or see that it is the same
		return 0, err
	}
	if exists && !w.cfg.Reload {
		w.env.Logf("Reading table %s as an earlier run left it", name)
		return 0, w.adoptTable(ctx)
	}

	if ranges = int64(w.cfg.Ranges); ranges == 0 {
		ranges = max(1, l.Rows*int64(l.Width)/rangeBytes, min(nodes*rangesPerNode, l.Rows/minRangeRows))
	}
	w.env.Logf("Loading %s rows into %d ranges", grouped(l.Rows), ranges)
	var keys []json.RawMessage
	for r := int64(1); r < ranges; r++ {
		keys = append(keys, keyOf(l, l.ID(r*l.Rows/ranges)))
	}
	if len(keys) == 0 {
		return ranges, nil
	}
	return ranges, w.client.SplitTable(ctx, name, keys)
}

// loadTable loads this worker's share of the ranges, each with one batch at a time.
// With no such bound, all of a large cluster's batches end up waiting at its slowest node.
func (w *worker) loadTable(ctx context.Context, ranges, nodes int64) error {
	rows, workers := w.ledger.Rows, int64(w.cfg.Workers)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(int((nodes*batchesPerNode + workers - 1) / workers))
	for r := int64(w.index); r < ranges; r += workers {
		g.Go(func() error { return w.loadRows(ctx, r*rows/ranges, (r+1)*rows/ranges) })
	}
	return g.Wait()
}

func (w *worker) loadRows(ctx context.Context, from, end int64) error {
	l := w.ledger
	for size := int64(max(1, min(batchRows, batchBytes/l.Width))); from < end; from += size {
		writes := make([]write, min(size, end-from))
		for i := range writes {
			writes[i] = write{ID: l.ID(from + int64(i)), Change: put}
		}
		if _, err := w.client.Commit(ctx, operations(l, w.cfg.Table, writes)...); err != nil {
			return err
		}
	}
	return nil
}

// exportTo downloads the table as it is now.
func (w *worker) exportTo(ctx context.Context, sink io.Writer) (client.Export, error) {
	export, err := w.client.CreateExport(ctx, client.ExportRequest{Table: w.cfg.Table})
	if err != nil {
		return export, err
	}
	err = w.client.Download(ctx, export, sink, client.DownloadOptions{Parallel: 16, Idle: partnerPatience})
	ctx, cancel := tidyContext(ctx)
	defer cancel()
	return export, errors.Join(err, w.client.DeleteExport(ctx, export.ID))
}

func (w *worker) adoptTable(ctx context.Context) error {
	a := &recordRebuilder{ledger: w.ledger, writes: &w.rec.Writes}
	if _, err := w.exportTo(ctx, a); err != nil {
		return err
	}
	a.skipTo(w.ledger.End())
	w.nextID = a.next
	return a.err
}

// recordRebuilder rebuilds the record of an earlier run from an export: every way in which
// the table differs from a fresh ledger becomes a write at timestamp 0.
type recordRebuilder struct {
	ledger *ledger.Ledger
	writes *chunks[write]
	lines  lineSplitter
	next   int64 // the id after the last one seen
	buf    []byte
	err    error
}

// spotCheckEvery is how often a row is compared in full. That only makes a wrong seed or width
// fail early: every copy of the night is compared in full anyway.
const spotCheckEvery = 64

func (a *recordRebuilder) Write(p []byte) (int, error) {
	err := a.lines.split(p, a.row)
	return len(p), errors.Join(err, a.err)
}

func (a *recordRebuilder) row(line []byte) {
	row, err := ledger.ParseJSON(line)
	if err != nil || row.ID < a.next || row.ID > ledger.MaxRows*2 || row.Revision == 0 && !a.ledger.Initial(row.ID) {
		a.refuse("it has the row %.80q", line)
		return
	}
	if row.ID%spotCheckEvery == 0 {
		if a.buf = a.ledger.AppendJSON(a.buf[:0], row); !bytes.Equal(a.buf, line) {
			a.refuse("row %d has other values", row.ID)
		}
	}
	a.skipTo(row.ID)
	a.next++
	if row.Revision != 0 {
		a.writes.append(write{ID: row.ID, Change: put, Value: int64(row.Revision)})
	}
	if delta := row.Balance - a.ledger.Row(row.ID, row.Revision).Balance; delta != 0 {
		a.writes.append(write{ID: row.ID, Change: add, Value: delta})
	}
}

// skipTo notes that the table has no more rows below id.
func (a *recordRebuilder) skipTo(id int64) {
	for ; a.next < min(id, a.ledger.End()) && a.err == nil; a.next++ {
		if a.ledger.IsAccount(a.next) {
			a.refuse("account %d is missing", a.next)
		} else if a.ledger.Initial(a.next) {
			a.writes.append(write{ID: a.next, Change: remove})
		}
	}
	a.next = max(a.next, id)
}

func (a *recordRebuilder) refuse(format string, args ...any) {
	if a.err == nil {
		a.err = fmt.Errorf("the table is not a whole ledger of this seed, size and width (%s); --reload replaces it",
			fmt.Sprintf(format, args...))
	}
}
