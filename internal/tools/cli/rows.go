package cli

import (
	"bufio"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

func newScanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scan TABLE [COLUMN=VALUE...]",
		Short: "Print a page of the rows whose keys begin with some values",
		Long: `Scan prints rows as NDJSON, in key order, as they were at one instant. Give the first columns of the key, or none.

If there may be more, it says on stderr what to pass as --after. Each page has an instant of its own,
so use pull for a whole table. --json adds the rows' versions, the instant and the cursor.`,
		Example: `  tidemark scan entries account=7 --order desc --limit 50
  tidemark scan accounts --json`,
		Args: startingWithTable,
	}
	var req client.ScanRequest
	var order string
	flags := addClientFlags(cmd)
	cmd.Flags().IntVar(&req.Limit, "limit", 100, "the most rows to print, up to 10,000")
	cmd.Flags().StringVar(&order, "order", "asc", "asc or desc")
	cmd.Flags().StringVar(&req.After, "after", "", "the `cursor` of the page before")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		req.Descending = order == "desc"
		if order != "asc" && order != "desc" {
			return usageErrorf("--order must be asc or desc, not %q", order)
		}
		if req.Limit < 1 {
			return usageErrorf("--limit must be at least 1")
		}
		named, err := keysIn(args)
		if err != nil {
			return err
		}
		if len(named) > 1 {
			return usageErrorf("%q must be COLUMN=VALUE", named[1].table)
		}
		prefix, err := typedKeys(cmd, c, named)
		if err != nil {
			return err
		}
		req.Table, req.Prefix = prefix[0].Table, prefix[0].Key
		page, err := c.Scan(cmd.Context(), req)
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(cmd.OutOrStdout(), page)
		}
		if page.Next != "" {
			defer fmt.Fprintf(cmd.ErrOrStderr(), "There may be more: add --after=%s\n", page.Next)
		}
		return printRows(cmd, page.Rows, func(r client.Row) []byte { return r.Row })
	})
	return cmd
}

func newReadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "read TABLE COLUMN=VALUE... [TABLE COLUMN=VALUE...]...",
		Short: "Print some rows of any tables, at one instant",
		Long: `Read prints one line of JSON for each key, which is null if there is no such row.
Name the table before each key. --json adds the rows' versions and the instant.`,
		Example: `  tidemark read accounts id=7
  tidemark read accounts id=7 accounts id=8 entries account=7 seq=1 --json`,
		Args: startingWithTable,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		named, err := keysIn(args)
		if err != nil {
			return err
		}
		keys, err := typedKeys(cmd, c, named)
		if err != nil {
			return err
		}
		answer, err := c.Read(cmd.Context(), keys...)
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(cmd.OutOrStdout(), answer)
		}
		return printRows(cmd, answer.Rows, func(r *client.Row) []byte {
			if r == nil {
				return []byte("null")
			}
			return r.Row
		})
	})
	return cmd
}

func startingWithTable(_ *cobra.Command, args []string) error {
	if len(args) == 0 || strings.Contains(args[0], "=") {
		return usageErrorf("missing TABLE")
	}
	return nil
}

// namedKey is a table's name and the COLUMN=VALUE arguments that follow it.
type namedKey struct {
	table  string
	values url.Values
}

func keysIn(args []string) (keys []namedKey, _ error) {
	for _, arg := range args {
		column, value, isColumn := strings.Cut(arg, "=")
		switch last := len(keys) - 1; {
		case !isColumn:
			keys = append(keys, namedKey{arg, url.Values{}})
		case keys[last].values.Has(column):
			return nil, usageErrorf("column %q is given twice in one key", column)
		default:
			keys[last].values.Set(column, value)
		}
	}
	return keys, nil
}

// typedKeys turns keys, or their first columns, into JSON.
func typedKeys(cmd *cobra.Command, c *client.Client, named []namedKey) (keys []client.RowKey, _ error) {
	tables := map[string]*schema.Table{}
	for _, k := range named {
		if tables[k.table] == nil {
			definition, err := c.Table(cmd.Context(), k.table)
			if err == nil {
				tables[k.table], err = schema.Compile(definition)
			}
			if err != nil {
				return nil, err
			}
		}
		object, err := tables[k.table].PrefixJSON(k.values)
		if err != nil {
			return nil, err
		}
		keys = append(keys, client.RowKey{Table: k.table, Key: object})
	}
	return keys, nil
}

func printRows[T any](cmd *cobra.Command, rows []T, text func(T) []byte) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	for _, row := range rows {
		fmt.Fprintf(out, "%s\n", text(row))
	}
	return out.Flush()
}
