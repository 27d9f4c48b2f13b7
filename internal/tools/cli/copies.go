package cli

import (
	"fmt"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
)

func newCopiesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "copies",
		Short: "List which partners have each schedule's latest snapshot",
		Long: `Copies lists each partner that may take a table of a schedule, as delivered, pulling or missing. A partner sees only itself.

A table is delivered once the partner has reported a whole, checked copy of it from the latest snapshot, as sync and pull do.`,
		Example: `  tidemark copies
  tidemark copies --json`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		nights, err := c.Copies(cmd.Context())
		if err != nil {
			return err
		}
		if flags.json {
			return printList(cmd, flags, "schedules", nights, nil, nil)
		}
		rows := [][]string{{"SNAPSHOT", "PARTNER", "COPY", "TABLES"}}
		for _, night := range nights {
			for _, p := range night.Partners {
				var tables []string
				for _, table := range p.Tables {
					tables = append(tables, describeTableCopy(table))
				}
				rows = append(rows, []string{night.Snapshot, p.Partner, string(p.State), strings.Join(tables, ", ")})
			}
		}
		return printColumns(cmd.OutOrStdout(), rows)
	})
	return cmd
}

func describeTableCopy(c client.TableCopy) string {
	text := c.Table + " " + strings.ReplaceAll(string(c.State), "_", " ")
	if c.Reason == "released" {
		return text + " (cancelled, or not verified)"
	}
	if c.Reason != "" {
		return fmt.Sprintf("%s (%s)", text, c.Reason)
	}
	if c.State != client.CopyDelivered && c.Bytes > 0 {
		return fmt.Sprintf("%s (%s sent of %s)", text, display.Size(c.SentBytes), display.Size(c.Bytes))
	}
	return text
}
