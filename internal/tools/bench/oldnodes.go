package bench

// The bench also measures earlier releases, whose nodes take no parts of loads. Their tables are filled by transactions.

import (
	"context"

	"golang.org/x/sync/errgroup"
)

const (
	batchRows, batchBytes = 2000, 512 << 10
	batchesPerNode        = 8 // in flight
)

// commitTable fills this worker's share of the ranges, each with one batch at a time.
// With no such bound, all of a large cluster's batches end up waiting at its slowest node.
func (w *worker) commitTable(ctx context.Context, t *table, ranges, nodes int64) error {
	rows, workers := t.Rows, int64(w.cfg.Workers)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(int((nodes*batchesPerNode + workers - 1) / workers))
	for r := int64(w.index); r < ranges; r += workers {
		g.Go(func() error { return w.commitRows(ctx, t, r*rows/ranges, (r+1)*rows/ranges) })
	}
	return g.Wait()
}

func (w *worker) commitRows(ctx context.Context, t *table, from, end int64) error {
	for size := int64(max(1, min(batchRows, batchBytes/t.Width))); from < end; from += size {
		writes := make([]write, min(size, end-from))
		for i := range writes {
			writes[i] = write{ID: t.ID(from + int64(i)), Table: t.index, Change: put}
		}
		if _, err := w.client.Commit(ctx, operations(w.tables, writes)...); err != nil {
			return err
		}
	}
	return nil
}
