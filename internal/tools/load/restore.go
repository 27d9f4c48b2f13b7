package load

// Loading a table's own backup is meant to give that table back. But a load only puts rows, so the rows that were
// added since would stay, and with them halves of later transactions. A .zst file from pull says which table it is a copy of.

import (
	"context"
	"fmt"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

// checkRestore refuses a backup of the table itself if the table has more rows. If it has some, they may be from an
// earlier try at the same load or not, which shows only in their number afterwards.
func (j *job) checkRestore(ctx context.Context) (countAfter bool, _ error) {
	if j.opts.Merge || j.report.Proposed || j.input.file == nil {
		return false, nil
	}
	start := make([]byte, zstdfile.MaxHeadBytes)
	n, _ := j.input.file.ReadAt(start, 0) // the whole file has just been read
	if head, _ := zstdfile.ParseHead(start[:n]); head.Table != j.reading.def.Name {
		return false, nil
	}
	rows, err := j.refuseMixture(ctx)
	if client.CodeOf(err) == client.Forbidden { // only an admin can restore a table, or count its rows
		j.report.Notes = append(j.report.Notes, "any rows of the table that this copy of it lacks stay, and a writer's key cannot tell whether there are any")
		return false, nil
	}
	return rows > 0, err
}

// refuseMixture counts the table's rows, and fails if they are more than the input's. Only an export has an exact count.
func (j *job) refuseMixture(ctx context.Context) (rows int64, _ error) {
	table := j.reading.def.Name
	export, err := j.cluster.CreateExport(ctx, client.ExportRequest{Table: table})
	if err != nil {
		return 0, fmt.Errorf("counting the rows of table %q, to see that this backup restores it (--merge skips that): %w", table, err)
	}
	_ = j.cluster.DeleteExport(ctx, export.ID) // otherwise it ends when idle
	if export.Rows > j.report.Checked {
		return export.Rows, fmt.Errorf("table %q has %d rows, and this backup of it only %d, so loading the backup gives a mixture of the two: "+
			"to restore the table, delete it and create it again first; to keep the other rows, pass --merge", table, export.Rows, j.report.Checked)
	}
	return export.Rows, nil
}
