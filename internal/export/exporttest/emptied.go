package exporttest

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// emptiedTS is a later instant, by which every row has been deleted.
const emptiedTS = TS + 10

// noRows is the sections, and the pieces, of that instant.
func noRows() []base.Extent { return []base.Extent{{Span: base.TableSpan(TableID)}} }

// addColumns gives a table more columns at the instants from ceiling on.
func addColumns(t *meta.Table, added []schema.Column, ceiling base.Timestamp) {
	change := must.Get(schema.Change{Add: added}.Check())
	t.Evolution = &meta.Evolution{First: t.Definition, Changes: []schema.Change{change}, Ceilings: []base.Timestamp{ceiling}}
	t.Definition = t.Schema().Definition()
}

// Deletions adds an export of the keys' changes up to a later instant, by which the table has gained some columns and lost all its rows. It is preparing.
func (c *Cluster) Deletions(added []schema.Column) meta.ExportID {
	e := meta.Export{
		ID: "deletions", Table: TableID, TableName: Ledger.Name, TS: emptiedTS, Since: meta.Earlier{TS: TS}, ExpiresAt: time.Now().Add(time.Hour),
		Recipe: &meta.Recipe{ID: "deletions", Asked: schema.Slice{Columns: Ledger.PrimaryKey}, Changes: true},
	}
	c.Change(func(catalog *meta.Catalog) {
		addColumns(&catalog.Tables[0], added, TS+1)
		catalog.Pins = append(catalog.Pins, meta.Pin{TS: emptiedTS, Ready: true, Tables: []meta.PinnedTable{{Table: TableID, From: base.TableSpan(TableID).Start}}})
		catalog.Exports = append(catalog.Exports, e)
	})
	return e.ID
}

// deletedRows is part of the table at that instant.
type deletedRows struct{ rows }

func (r deletedRows) Replaced(base.Timestamp) ([]schema.Row, bool) {
	c := r.node.cluster
	first, _ := slices.BinarySearch(c.keys[:len(c.Rows)], r.span.Start)
	end, _ := slices.BinarySearch(c.keys[:len(c.Rows)], r.span.End)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.MostReplaced.Store(max(c.MostReplaced.Load(), int64(end-first)))
	return slices.Clone(c.Rows[first:end]), true
}

func (deletedRows) Scan(base.Span, func(int) error, func(base.Timestamp, schema.Row) error) error {
	return nil
}
