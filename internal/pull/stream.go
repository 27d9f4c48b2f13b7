package pull

import (
	"context"
	"io"

	"github.com/quarrytide/tidemark/client"
)

// ToWriter pulls into w. It rides out dropped links and dead nodes like [Job.ToFile], but keeps
// no state: after an error w has a right prefix, and the export is deleted.
func (j Job) ToWriter(ctx context.Context, w io.Writer) (Result, error) {
	export, err := j.Client.CreateExport(ctx, j.Request)
	if err != nil {
		return Result{}, err
	}
	defer j.release(ctx, &export)

	t := &transfer{Job: j, export: export}
	t.written = func(at client.Position) { t.safe.Store(at.Offset) }
	if j.Container != Parquet {
		return resultOf(export, 0), t.run(ctx, w)
	}
	rows, err := newParquetWriter(w, export)
	if err != nil {
		return Result{}, err
	}
	t.Container = Plain
	if err := t.run(ctx, rows); err != nil {
		return Result{}, err // without its footer, nothing will take the output for a table
	}
	return resultOf(export, 0), rows.Close()
}
