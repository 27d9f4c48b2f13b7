package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/cli/where"
)

// grantFlags change what a key may see. They keep every limit that they do not name, and the cluster refuses what widens a grant without widen.
type grantFlags struct {
	tables, grant, revoke         []string
	slice                         sliceFlags
	allColumns, clearWhere, widen bool
}

func (f *grantFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.grant, "grant", nil, "add or change these `tables`, and leave the key's others alone")
	cmd.Flags().StringSliceVar(&f.revoke, "revoke", nil, "take these `tables` from the key")
	cmd.Flags().StringSliceVar(&f.tables, "tables", nil, "all the `tables` that the key may use from now on")
	f.slice.addSliceFlags(cmd)
	cmd.Flags().BoolVar(&f.allColumns, "all-columns", false, "remove the limit on columns")
	cmd.Flags().BoolVar(&f.clearWhere, "clear-where", false, "remove all earlier conditions on rows")
	cmd.Flags().BoolVar(&f.widen, "widen", false, "allow the key to see more rows or columns of a table than it does now")
}

// check refuses what is wrong for any key.
func (f *grantFlags) check(cmd *cobra.Command) error {
	for _, name := range []string{"tables", "grant", "revoke"} {
		list, _ := cmd.Flags().GetStringSlice(name)
		if cmd.Flags().Changed(name) && len(list) == 0 {
			return usageErrorf("--%s is empty", name)
		}
	}
	switch {
	case len(f.tables) > 0 && len(f.grant)+len(f.revoke) > 0:
		return usageErrorf("--tables names all of the key's tables, so it cannot go with --grant or --revoke")
	case slices.ContainsFunc(f.grant, func(table string) bool { return slices.Contains(f.revoke, table) }):
		return usageErrorf("a table cannot be in both --grant and --revoke")
	case f.allColumns && len(f.slice.columns) > 0:
		return usageErrorf("give either --columns or --all-columns")
	}
	return f.slice.check(cmd)
}

func (f *grantFlags) changesAny() bool {
	return len(f.tables)+len(f.grant)+len(f.revoke) > 0 || f.changesSlices()
}

func (f *grantFlags) changesSlices() bool {
	return len(f.slice.columns)+len(f.slice.where) > 0 || f.allColumns || f.clearWhere
}

// applied returns all of a key's tables as the flags leave them. conditions reads --where for a table.
func (f *grantFlags) applied(key client.Key, conditions func(table string) ([]client.Condition, error)) ([]client.Grant, error) {
	if f.changesSlices() && key.Role != "partner" {
		return nil, usageErrorf("only a partner's key can be limited to columns or rows, and %s is a %s's", key.Name, key.Role)
	}
	grants, err := f.remaining(key)
	if err != nil {
		return nil, err
	}
	named := slices.Concat(f.tables, f.grant)
	if len(named) == 0 && f.changesSlices() {
		if len(grants) != 1 || len(f.revoke) > 0 {
			return nil, usageErrorf("say with --grant which of the tables of %s are to change", key.Name)
		}
		named = []string{grants[0].Table}
	}
	for _, table := range named {
		given, err := conditions(table)
		if err != nil {
			return nil, err
		}
		i := indexOfTable(grants, table)
		if i >= 0 {
			grants[i] = f.changed(grants[i], given)
			continue
		}
		added := f.changed(client.Grant{Table: table}, given)
		// With --tables, the limits may well be taken for the key's, and so be expected on a new table too.
		if len(f.tables) > 0 && !f.widen && slices.ContainsFunc(key.Grants, func(g client.Grant) bool { return lacksLimitOf(added, g) }) {
			return nil, usageErrorf("%[1]s would get table %[2]s without the limits that it has on others: repeat them, or add the table by itself with --grant %[2]s", key.Name, table)
		}
		grants = append(grants, added)
	}
	return grants, nil
}

// remaining returns those of a key's tables that it keeps.
func (f *grantFlags) remaining(key client.Key) ([]client.Grant, error) {
	grants := grantsOf(key)
	if hasEveryTable(key) && len(f.tables) == 0 {
		return nil, usageErrorf("%s may use every table: name all that it is to keep with --tables", key.Name)
	}
	for _, table := range f.revoke {
		if indexOfTable(grants, table) < 0 {
			return nil, fmt.Errorf("%s has no table %q to revoke, so nothing was changed", key.Name, table)
		}
	}
	return slices.DeleteFunc(grants, func(g client.Grant) bool {
		succeeded := slices.ContainsFunc(f.grant, func(table string) bool { return g.Table == base.DeletedTable(table) })
		return succeeded || slices.Contains(f.revoke, g.Table) || len(f.tables) > 0 && !slices.Contains(f.tables, g.Table)
	}), nil
}

// changed returns a grant with the flags' columns, and with some conditions in the place of its own on the same columns.
func (f *grantFlags) changed(g client.Grant, given []client.Condition) client.Grant {
	if f.allColumns || len(f.slice.columns) > 0 {
		g.Columns, g.DroppedColumns = f.slice.columns, nil
	}
	g.Where = slices.DeleteFunc(slices.Clone(g.Where), func(c client.Condition) bool { return f.clearWhere || tests(given, c.Column) })
	g.Where = append(g.Where, given...)
	return g
}

// lacksLimitOf reports whether another grant limits the columns, or tests a column, and g does not.
func lacksLimitOf(g, other client.Grant) bool {
	return len(g.Columns) == 0 && len(other.Columns) > 0 || slices.ContainsFunc(other.Where, func(c client.Condition) bool { return !tests(g.Where, c.Column) })
}

func tests(conditions []client.Condition, column string) bool {
	return slices.ContainsFunc(conditions, func(c client.Condition) bool { return c.Column == column })
}

func indexOfTable(grants []client.Grant, table string) int {
	return slices.IndexFunc(grants, func(g client.Grant) bool { return g.Table == table })
}

func hasEveryTable(key client.Key) bool { return key.Role != "partner" && len(key.Tables) == 0 }

// grantsOf returns all of a key's tables, with each whole one as a grant that has no limits.
func grantsOf(key client.Key) (grants []client.Grant) {
	for _, table := range key.Tables {
		grants = append(grants, client.Grant{Table: table})
	}
	return append(grants, key.Grants...)
}

// splitGrants is the inverse of [grantsOf]. Neither list is nil, so each replaces the key's own.
func splitGrants(grants []client.Grant) (whole []string, sliced []client.Grant) {
	whole, sliced = []string{}, []client.Grant{}
	for _, g := range grants {
		if len(g.Columns)+len(g.Where) == 0 {
			whole = append(whole, g.Table)
		} else {
			sliced = append(sliced, g)
		}
	}
	return whole, sliced
}

// printGrants writes a line for each of a key's tables. Unlike a list, it also says which limits there are not.
func printGrants(w io.Writer, key client.Key) {
	if key.Role == "partner" && len(grantsOf(key)) == 0 {
		fmt.Fprintln(w, "  no tables")
	}
	for _, g := range grantsOf(key) {
		columns, rows := "all columns", "all rows"
		if len(g.Columns) > 0 {
			columns = "columns " + strings.Join(g.Columns, ",")
		}
		if len(g.DroppedColumns) > 0 {
			columns += ", and in earlier snapshots " + strings.Join(g.DroppedColumns, ",")
		}
		var conditions []string
		for _, c := range g.Where {
			conditions = append(conditions, where.Describe(c))
		}
		if len(conditions) > 0 {
			rows = "rows where " + strings.Join(conditions, " and ")
		}
		fmt.Fprintf(w, "  %s: %s; %s\n", g.Table, columns, rows)
	}
}
