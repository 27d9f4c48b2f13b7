package cli

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

func newAlterCommand(flags *clientFlags) *cobra.Command {
	var added []string
	var etag string
	var change client.TableChange
	cmd := &cobra.Command{
		Use:   "alter NAME",
		Short: "Add or drop a table's columns",
		Long: `Alter drops columns, and then adds columns at the end, in one step and while the table is in use.
An added column is nullable, and null in every row that exists. A dropped column's values never come back.
Exports and snapshots that exist keep the columns that they had.

The types are int64, decimal, float64, bool, string, timestamp, date, uuid, json and bytes.
A decimal has 2 places, unless it is written as in decimal(4).`,
		Example: `  tidemark tables alter ledger --add note:string --add 'rate:decimal(4)'
  tidemark tables alter ledger --drop memo`,
		Args: exactArgs("NAME"),
		PreRunE: func(*cobra.Command, []string) error {
			if len(added)+len(change.Drop) == 0 {
				return usageErrorf("say what to change, with --add NAME:TYPE or --drop NAME")
			}
			for _, text := range added {
				column, err := parseColumn(text)
				if err != nil {
					return err
				}
				change.Add = append(change.Add, column)
			}
			return nil
		},
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
			var table client.Table
			if cmd.Flags().Changed("if-match") {
				table, err = c.AlterTableIfMatch(cmd.Context(), args[0], etag, change)
			} else {
				table, err = c.AlterTable(cmd.Context(), args[0], change)
			}
			if err != nil {
				return err
			}
			return printDone(cmd, flags, table, "table %s has been altered", table.Name)
		}),
	}
	cmd.Flags().StringArrayVar(&added, "add", nil, "a column to add, as `NAME:TYPE`; repeat it for more")
	cmd.Flags().StringArrayVar(&change.Drop, "drop", nil, "the `NAME` of a column to drop; repeat it for more")
	cmd.Flags().StringVar(&etag, "if-match", "", "alter only the table that has this `etag`, which 'list --json' gives")
	return cmd
}

// columnFlag takes the last colon, since a name may have others.
var columnFlag = regexp.MustCompile(`^(.+):\s*(\w+)(?:\((\d{1,3})\))?$`)

func parseColumn(text string) (client.Column, error) {
	parts := columnFlag.FindStringSubmatch(text)
	if parts == nil || strings.Contains(parts[1], ":") && strings.Contains(parts[1], ",") {
		return client.Column{}, usageErrorf("--add takes one column, such as note:string or rate:decimal(4), not %q", text)
	}
	column := client.Column{Name: parts[1], Type: schema.Type(strings.ToLower(parts[2]))}
	if scale, err := strconv.Atoi(parts[3]); err == nil {
		column.Scale = &scale
	}
	return column, nil
}
