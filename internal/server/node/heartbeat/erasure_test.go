package heartbeat

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestOnlyDeletionsThatMayCoverDroppedValuesAreShredded(t *testing.T) {
	const plain, dropping, deleted, future = 1, 2, 3, 4
	columns := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "memo", Type: schema.String}}}
	shreds := mustShred(meta.NewView(meta.Catalog{
		LastTable: deleted,
		Tables: []meta.Table{
			{ID: plain, Definition: columns},
			{ID: dropping, Definition: columns, Evolution: &meta.Evolution{First: columns, Ceilings: []base.Timestamp{8}, Changes: []schema.Change{{Drop: []string{"memo"}}}}},
		},
		Pins: []meta.Pin{{TS: 10, Tables: []meta.PinnedTable{{Table: dropping}}}, {TS: 20, Tables: []meta.PinnedTable{{Table: plain}}}},
	}))
	rows := func(table base.TableID) statemachine.Interval { return ranges.RowsOf(base.TableSpan(table)) }
	history := func(oldest, newest base.Timestamp, span base.Span) statemachine.Interval {
		return ranges.Bucket{Oldest: oldest, Newest: newest, Shelf: ranges.Shelf(statemachine.CommonShelf[1:])}.Within(span)
	}
	all := base.Span{End: "\xff"}
	for name, c := range map[string]struct {
		deleted statemachine.Interval
		want    bool
	}{
		"rows without a drop":        {rows(plain), false},
		"rows with a drop":           {rows(dropping), true},
		"a deleted table":            {rows(deleted), true},
		"a table newer than the map": {rows(future), false},
		"history without a drop":     {history(5, 5, base.TableSpan(plain)), false},
		"a live instant's section":   {history(5, 10, base.TableSpan(dropping)), false},
		"another table's instant":    {history(15, 25, base.TableSpan(dropping)), true},
		"a whole bucket":             {history(5, 5, all), true},
		"several buckets":            {statemachine.Interval{Start: history(10, 10, all).Start, End: history(15, 15, all).End}, true},
		"lists of pieces":            {statemachine.Interval{Start: statemachine.PieceSpace, End: statemachine.PieceSpace + "\xff"}, false},
	} {
		must.Equal(t, name, shreds(c.deleted), c.want)
	}
}
