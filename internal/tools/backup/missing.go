package backup

// A column that the backup lacks is null in every restored row. As in a load, that needs the user's word, unless the table has nothing to lose.

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/load"
)

// checkTablesKeepValues refuses a restore before it has begun, and so before it has ended another's loads.
func (r *restoring) checkTablesKeepValues(ctx context.Context) error {
	if !r.Replace || r.NullMissing {
		return nil
	}
	tables, err := r.Client.Tables(ctx)
	if err != nil {
		return err
	}
	return r.checkKeepsValues(ctx, tables)
}

// checkLoadsKeepValues looks again, since a table may have got a column or a row before the cluster began to watch it.
func (r *restoring) checkLoadsKeepValues(ctx context.Context) error {
	if r.NullMissing {
		return nil
	}
	var tables []client.Table
	for _, l := range r.restore.Loads {
		tables = append(tables, l.Definition)
	}
	return r.checkKeepsValues(ctx, tables)
}

func (r *restoring) checkKeepsValues(ctx context.Context, tables []client.Table) error {
	backedUp := map[string]client.Table{}
	for _, t := range r.backup.Tables {
		backedUp[t.Definition.Name] = t.Definition
	}
	for _, now := range tables {
		was, isChosen := backedUp[now.Name]
		// The cluster refuses a backup that lacks any other column.
		now.Columns = slices.DeleteFunc(slices.Clone(now.Columns), func(c client.Column) bool { return !c.Nullable })
		if lacking := columnsOnlyIn(now, was); isChosen && lacking != nil && !load.IsEmpty(ctx, r.Client, now.Name) {
			return fmt.Errorf("the backup lacks the columns %q of table %q, which would erase their values: pass --null-missing to make them null", lacking, now.Name)
		}
	}
	return nil
}
