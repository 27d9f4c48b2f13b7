package render

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// passedRowBytes is added to the length of a version that is passed over, for the cost of stepping to it.
const passedRowBytes = 64

var errLastRow = errors.New("the piece has no more rows")

// scan yields the instant's rows in a span, before which the job has had so many. The span may also hold any number of rows
// that were written later. So it ends with the piece's last row, and what it passes over is paced like any other work.
func (r *job) scan(ctx context.Context, span base.Span, had int64, yield func(base.Timestamp, schema.Row) error) error {
	left, unpaced := r.req.Want.Rows-r.req.Done.Rows-had, 0
	if left <= 0 {
		return nil
	}
	passed := func(bytes int) error {
		unpaced += bytes + passedRowBytes
		if unpaced < piece.SliceBytes {
			return nil
		}
		bytes, unpaced = unpaced, 0
		return r.pacer.Charge(ctx, pace.Passing, int64(bytes))
	}
	err := r.rows.Scan(span, passed, func(written base.Timestamp, row schema.Row) error {
		err := yield(written, row)
		left--
		if err == nil && left == 0 {
			return errLastRow
		}
		return err
	})
	if errors.Is(err, errLastRow) {
		return nil
	}
	return err
}

// runRows bounds the runs of a span that is short enough for a piece. Such a one is divided because its rows are about to be widened.
const runRows = 256

// divide answers a request for the runs of rows that make pieces.
func (r *job) divide(ctx context.Context) (piece.Result, error) {
	var runs []base.Extent
	var start int64 // of the last run
	short := r.req.Want.Size.Bytes <= piece.MaxBytes
	err := r.scan(ctx, r.rows.Span(), 0, func(_ base.Timestamp, row schema.Row) error {
		if at := r.req.Done.Size.Bytes + r.done.Size.Bytes; len(runs) == 0 || piece.Parts(start, at) || short && r.done.Rows%runRows == 0 {
			key := base.RowKey(r.req.Span.Start.Table(), r.table.AppendKey(nil, row))
			runs, start = append(runs, base.Extent{Span: base.Span{Start: key}}), at
		}
		totals := r.table.Measure(row)
		runs[len(runs)-1].Totals.Add(totals)
		r.done.Add(piece.Tally{Rows: 1, Size: totals.In[base.NDJSON]})
		return r.scanned(ctx, int(totals.In[base.NDJSON].Bytes))
	})
	return piece.Result{End: r.rows.Span().End, Tally: r.done, Runs: runs}, err
}
