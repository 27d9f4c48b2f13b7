package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
)

func newLoadsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "loads",
		Short:   "List or delete the hidden tables of unfinished loads and restores",
		Example: `  tidemark loads`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		loads, err := c.Loads(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "loads", loads, []string{"ID", "TABLE", "RESTORE", "LEASE"}, func(l client.Load) []string {
			return []string{l.ID, l.Table, fmt.Sprintf("%.12s", cmp.Or(l.Restore, "-")), display.Seconds(l.LeaseSeconds)}
		})
	})
	cmd.AddCommand(deleting(&cobra.Command{
		Short:   "End a load, with all others of its restore, and free their room",
		Example: `  tidemark loads delete ledger~5kq2w7xhx3nfyv6c4tbm2zrd7a`,
	}, flags, "ID", (*client.Client).AbandonLoad))
	return cmd
}
