package txn

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// RaiseFloor returns once every write to some tables at or below an issued timestamp has been applied, or never will be.
func RaiseFloor(ctx context.Context, cluster Cluster, ts base.Timestamp, tables []base.TableID) error {
	return Broadcast(ctx, cluster, tableSpans(tables), ranges.Command{Floor: ts}, nil)
}

// watchedTables returns those of the transaction's tables that a load watches.
func (t *transaction) watchedTables() (tables []base.TableID) {
	for i := 0; t.isWatched != nil && i < len(t.writes); i++ {
		table := t.writes[i].Key.Table()
		if (i == 0 || table != t.writes[i-1].Key.Table()) && t.isWatched(table) {
			tables = append(tables, table)
		}
	}
	return tables
}
