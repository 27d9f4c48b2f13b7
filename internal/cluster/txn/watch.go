package txn

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// RaiseFloor returns once every write to some tables at or below an issued timestamp has been applied, or never will be.
// It returns the timestamp of each table's latest write. A range of release 0.6 reports none.
func RaiseFloor(ctx context.Context, cluster Cluster, ts base.Timestamp, tables []base.TableID) (map[base.TableID]base.Timestamp, error) {
	latest := map[base.TableID]base.Timestamp{}
	err := Broadcast(ctx, cluster, tableSpans(tables), ranges.Command{Floor: ts}, func(r ranges.Result) {
		table := r.Span.Start.Table()
		latest[table] = max(latest[table], r.TS)
	})
	return latest, err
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
