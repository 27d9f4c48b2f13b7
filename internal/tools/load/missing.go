package load

// A row replaces the one with its key, so a column that it leaves out loses its value. That needs the user's word, unless the table has nothing to lose.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// lookTime bounds the search for a row, since a load may be replacing a table whose ranges are down.
const lookTime = 5 * time.Second

// errWouldEraseNewRow follows a row that was sent as [row.onlyNew].
var errWouldEraseNewRow = errors.New("a row leaves out a column, which would erase its value in a row that the table has got since the load began, " +
	"from another writer or from an earlier line: add the column, or pass --null-missing to make missing columns null")

// mayErase reports whether the table may have values that the user has not agreed to lose to a missing column.
func (j *job) mayErase(ctx context.Context, def client.Table) bool {
	nullable := func(c schema.Column) bool { return c.Nullable }
	return !j.opts.NullMissing && slices.ContainsFunc(def.Columns, nullable) && !IsEmpty(ctx, j.cluster, def.Name)
}

// IsEmpty reports whether the table is known to have no rows.
func IsEmpty(ctx context.Context, cluster Cluster, table string) bool {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	for req := (client.ScanRequest{Table: table, Limit: 1}); ; {
		page, err := cluster.Scan(ctx, req)
		switch {
		case err != nil || len(page.Rows) > 0:
			return false
		case page.Next == "":
			return true
		}
		req.After = page.Next
	}
}

func wouldErase(what, column string) error {
	return fmt.Errorf("the %s lacks column %q, which would erase its values in the table: add it, or pass --null-missing to make missing columns null", what, column)
}
