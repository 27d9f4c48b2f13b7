package meta

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Format 5 tried to know each request that a recovery's retries could repeat. This is kept only so that its commands have the same effects in every release.

// recentChanges is how many ids [Catalog.Recent] has.
const recentChanges = 256

// noteRecent lists a change of some name whose retry, judged afresh, could act on a later state of that name. One that gives a tag cannot.
func (m *Machine) noteRecent(o *Origin, s Subject) {
	if m.Format == recentChangesFormat && s != "" && o.Doubted && o.IfMatch == nil {
		m.Catalog.Recent = base.KeepLast(m.Catalog.Recent, recentChanges, o.ID)
	}
}

// unseenLossKey names a table's column, or the table itself if the column is empty.
func unseenLossKey(table, column string) string {
	return fmt.Sprintf("%sunseen %q %q", historySpace, table, column)
}

// mayRepeatUnseenLoss refuses a command that would take a later holder of a name whose loss only replicas showed to a recovery.
func (m *Machine) mayRepeatUnseenLoss(c *Command) *Result {
	table, columns := c.DeleteTable, []string{""}
	if c.AlterTable != nil {
		table, columns = c.AlterTable.Name, c.AlterTable.Change.Drop
	}
	t := m.table(table)
	if m.Format != recentChangesFormat || t == nil || !c.Origin.Doubted || c.Origin.IfMatch != nil || !slices.ContainsFunc(columns, func(column string) bool {
		exists := column == "" || slices.ContainsFunc(t.Definition.Columns, func(c schema.Column) bool { return c.Name == column })
		return exists && m.store.Get(unseenLossKey(table, column)) != nil
	}) {
		return nil
	}
	return new(failure(base.ConditionFailed, "this may be the retry of a request from before the meta group was recovered, which took an earlier holder of the name, "+
		"so nothing was done: if you mean table %q as it is now, send the request with its etag in If-Match", table))
}
