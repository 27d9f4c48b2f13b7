package follow

// This file decides whether the stream still tells what becomes of a table's rows. It has no I/O and no clock.
//
// The rule is that a table is copied afresh once any of the catalog's rows that make up its shape has been written, even if that was undone.
// Two looks do not show what lay between them, so there are only three exceptions, each of which is proved beside its test below.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const republished = "has been made again, or published in another way"

// reshape notes what a table needs in order to go from its last shape to the present one, which it has at some position.
func (t *tableNote) reshape(now *upstream.Table, at changes.LSN) {
	was := t.Shape
	t.Shape = now.Shape
	t.noteDropped(was)
	same := was.Equal(now.Shape)
	switch {
	case t.Stale != "":
	case t.Copy != nil && !same:
		t.Stale = "has changed during its copy"
	case t.Copy != nil && !t.needsCopy():
		t.Copy = nil
	case same, onlyNewFile(was, now):
	case onlyNewColumns(was, now):
		t.noteAdded(now.Shape.Columns[len(was.Columns):], at)
	case onlyNewPartitions(was, now):
		t.noteArrivals(was, now, at)
	default:
		t.Stale = describeChange(was, now)
	}
}

// onlyNewFile reports whether a table has only been truncated, which the stream says, or moved to another file with the same rows.
// Whatever rewrites values also writes a column's row in the catalog. That leaves a spell as an unlogged table, which PostgreSQL refuses
// to a table that the publication names, and which replaces any other's TOAST table. Of a partition's truncation the stream says nothing while a parent stands for it.
func onlyNewFile(was upstream.Shape, now *upstream.Table) bool {
	stayedLogged := now.AlwaysLogged || was.Toast != 0 && was.Toast == now.Shape.Toast
	was.Storage = now.Shape.Storage
	return !now.Partitioned && !now.YieldsToParent && stayedLogged && was.Equal(now.Shape)
}

// onlyNewColumns reports whether a table has only got columns that are null in the rows which it had. A default would have been stored
// in the catalog, or in a new file. No column has come and gone, so the stream gives each at its present place, where the decoder checks
// its name and type. The labels of an enum may have been renamed since they were sent.
func onlyNewColumns(was upstream.Shape, now *upstream.Table) bool {
	if len(now.Shape.Columns) <= len(was.Columns) {
		return false
	}
	added := now.Shape.Columns[len(was.Columns):]
	hasValues := func(c upstream.ColumnShape) bool { return slices.Contains(now.Defaulted, c.Name) || len(c.Labels) > 0 }
	was.Columns, was.LastColumn = slices.Concat(was.Columns, added), was.LastColumn+len(added)
	return !slices.ContainsFunc(added, hasValues) && was.Equal(now.Shape)
}

// onlyNewPartitions reports whether a table has only got partitions that came without rows, and still have their first files.
// The stream has all that was written to those since, and misses only a truncation by the transaction that made one: see [changes.Arrival].
func onlyNewPartitions(was upstream.Shape, now *upstream.Table) bool {
	for holder, storage := range now.Shape.Storage {
		_, cameEmpty := now.CameEmpty[holder]
		if was.Storage[holder] != storage && (was.Storage[holder] != "" || !cameEmpty) {
			return false
		}
	}
	for holder := range was.Storage {
		if now.Shape.Storage[holder] == "" {
			return false
		}
	}
	was.Storage = now.Shape.Storage
	return now.Partitioned && was.Equal(now.Shape)
}

func (t *tableNote) noteAdded(columns []upstream.ColumnShape, at changes.LSN) {
	if t.Added == nil {
		t.Added = map[string]changes.LSN{}
	}
	for _, c := range columns {
		t.Added[c.Name] = at
	}
}

// noteRepublished has each table copied afresh that a look finds published in another way, or not at all, and reports whether there is a new one.
// An entry that joins the publication and leaves again writes no row that stays, so a later look may not find that.
func (n *note) noteRepublished(p *upstream.Publication) (found bool) {
	for _, t := range n.Tables {
		if t.Stale == "" && !p.Publishes(t.Shape) {
			t.Stale, found = republished, true
		}
	}
	return found
}

func (t *tableNote) noteArrivals(was upstream.Shape, now *upstream.Table, at changes.LSN) {
	for holder, maker := range now.CameEmpty {
		if was.Storage[holder] == "" {
			t.Newcomers = append(t.Newcomers, changes.Arrival{Partition: holder, Maker: maker, Seen: at})
		}
	}
}

// forgetUpTo forgets what matters only to the stream before a position.
func (t *tableNote) forgetUpTo(position changes.LSN) {
	maps.DeleteFunc(t.Added, func(_ string, until changes.LSN) bool { return until <= position })
	t.Newcomers = slices.DeleteFunc(t.Newcomers, func(a changes.Arrival) bool { return a.Seen <= position })
}

// describeChange completes a sentence about a table, for its follower's log.
func describeChange(was upstream.Shape, now *upstream.Table) string {
	switch {
	case was.Published != now.Shape.Published:
		return republished
	case was.Guard != now.Shape.Guard:
		return "has had its key made again"
	}
	for _, old := range was.Columns {
		if !slices.ContainsFunc(now.Shape.Columns, old.Equal) {
			return fmt.Sprintf("has had its column %q dropped or altered, or that column's enum", old.Name)
		}
	}
	switch {
	case was.LastColumn != now.Shape.LastColumn:
		return "has got a column that may have values which the stream has not sent"
	case now.Partitioned:
		return "has got a partition that may have brought rows, or has had one removed, truncated or rewritten"
	}
	return "has been truncated or rewritten, and may have been unlogged for a while, since the publication does not name it"
}
