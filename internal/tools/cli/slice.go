package cli

import (
	"context"
	"fmt"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/cli/where"
	"github.com/spf13/cobra"
)

// sliceFlags choose some of a table's columns and rows.
type sliceFlags struct {
	columns []string
	where   []string
}

func (f *sliceFlags) addSliceFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.columns, "columns", nil, "only these `columns`, which must include the key's")
	cmd.Flags().StringArrayVar(&f.where, "where", nil, "only rows that meet this `condition`, such as 'bank=7', 'amount>=100', 'kind in card,wire' or 'memo is null'; it may be repeated")
}

// check refuses what is wrong for any table. An unset variable must not mean all columns, or all rows.
func (f *sliceFlags) check(cmd *cobra.Command) error {
	if cmd.Flags().Changed("columns") && len(f.columns) == 0 {
		return usageErrorf("--columns is empty")
	}
	for _, text := range f.where {
		if err := where.Check(text); err != nil {
			return usageErrorf("--where %.200q: %v", text, err)
		}
	}
	return nil
}

// conditions asks for a table's definition, since the type of a column says how its values are written in JSON.
func (f *sliceFlags) conditions(ctx context.Context, c *client.Client, name string) ([]client.Condition, error) {
	return f.conditionsIn(ctx, c, name, "")
}

// conditionsIn reads them by the columns that the table has in a snapshot, if one is named.
func (f *sliceFlags) conditionsIn(ctx context.Context, c *client.Client, name, snapshot string) (all []client.Condition, _ error) {
	if len(f.where) == 0 {
		return nil, nil
	}
	def, err := c.TableIn(ctx, name, snapshot)
	if err != nil {
		return nil, err
	}
	table, err := schema.Compile(def)
	if err != nil {
		return nil, err
	}
	for _, text := range f.where {
		condition, err := where.Parse(table, text)
		if err != nil {
			return nil, fmt.Errorf("--where %.200q: %w", text, err)
		}
		all = append(all, condition)
	}
	return all, nil
}
