package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/load"
)

func newTablesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tables",
		Short: "List, create, alter or delete tables",
		Example: `  tidemark tables
  tidemark tables create ledger.json
  tidemark tables show ledger`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		tables, err := c.TaggedTables(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "tables", tables, []string{"NAME", "PRIMARY KEY", "COLUMNS"}, func(t client.TaggedTable) []string {
			return []string{t.Name, strings.Join(t.PrimaryKey, ","), strconv.Itoa(len(t.Columns))}
		})
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "create FILE",
		Short: "Create a table from its JSON definition (- is stdin)",
		Long: `Create makes the table that FILE defines, in the form that 'tables show --json' prints.
The types are int64, decimal, float64, bool, string, timestamp, date, uuid, json and bytes.`,
		Example: `  tidemark tables create - <<'END'
  {"name": "ledger", "primary_key": ["id"], "columns": [
    {"name": "id", "type": "int64"},
    {"name": "balance", "type": "decimal", "scale": 2},
    {"name": "memo", "type": "string", "nullable": true}]}
  END`,
		Args: exactArgs("FILE"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			table, err := readDefinition(cmd, args[0])
			if err != nil {
				return err
			}
			if err := c.CreateTable(cmd.Context(), table); err != nil {
				return err
			}
			return printDone(cmd, flags, table, "table %s is ready", table.Name)
		}),
	}, &cobra.Command{
		Use:     "show NAME",
		Short:   "Show a table's columns",
		Example: `  tidemark tables show ledger --json > ledger.json`,
		Args:    exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			table, err := c.Table(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			if flags.json {
				return printJSON(cmd.OutOrStdout(), table)
			}
			return printColumns(cmd.OutOrStdout(), describeColumns(table))
		}),
	}, newAlterCommand(flags), deletingTagged(&cobra.Command{
		Short:   "Delete a table and all its rows",
		Example: `  tidemark tables delete scratch`,
	}, flags, (*client.Client).DeleteTable, (*client.Client).DeleteTableIfMatch))
	return cmd
}

func readDefinition(cmd *cobra.Command, path string) (table client.Table, err error) {
	in, done, err := openInput(cmd, path)
	if err != nil {
		return table, err
	}
	defer done()
	if in, err = load.Text(in); err != nil {
		return table, err
	}
	dec := json.NewDecoder(in)
	dec.DisallowUnknownFields()
	var listed client.TaggedTable // so that it may come from a list
	if err := dec.Decode(&listed); errors.Is(err, io.EOF) {
		return table, fmt.Errorf("%s is empty", path)
	} else if err != nil {
		return table, fmt.Errorf("%s is not a table's definition: %w", path, err)
	}
	if dec.More() {
		return table, fmt.Errorf("%s holds more than one table's definition", path)
	}
	return listed.Table, nil
}

func describeColumns(table client.Table) [][]string {
	rows := [][]string{{"COLUMN", "TYPE", "NOTES"}}
	for _, c := range table.Columns {
		var notes []string
		if i := slices.Index(table.PrimaryKey, c.Name); i >= 0 {
			notes = append(notes, fmt.Sprintf("key part %d", i+1))
		}
		if c.Scale != nil {
			notes = append(notes, fmt.Sprintf("%d places", *c.Scale))
		}
		if c.Nullable {
			notes = append(notes, "nullable")
		}
		rows = append(rows, []string{c.Name, string(c.Type), strings.Join(notes, ", ")})
	}
	return rows
}
