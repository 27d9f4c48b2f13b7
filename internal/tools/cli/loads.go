package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
)

func newLoadsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "loads",
		Short:   "List, finish or delete the hidden tables of unfinished loads and restores",
		Example: `  tidemark loads`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		loads, err := c.Loads(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "loads", loads, []string{"ID", "TABLE", "RESTORE", "LEASE", "WRITTEN"}, func(l client.Load) []string {
			written := "-"
			if l.Written {
				written = "yes"
			} else if l.Protected {
				written = "no"
			}
			return []string{l.ID, l.Table, fmt.Sprintf("%.12s", cmp.Or(l.Restore, "-")), display.Seconds(l.LeaseSeconds), written}
		})
	})
	cmd.AddCommand(deleting(&cobra.Command{
		Short:   "End a load, with all others of its restore, and free their room",
		Example: `  tidemark loads delete ledger~5kq2w7xhx3nfyv6c4tbm2zrd7a`,
	}, flags, "ID", (*client.Client).AbandonLoad))
	cmd.AddCommand(newFinishLoadCommand(flags))
	return cmd
}

func newFinishLoadCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "finish ID",
		Short:   "Finish a load that was refused because its table had been written to",
		Example: `  tidemark loads finish ledger~5kq2w7xhx3nfyv6c4tbm2zrd7a --discard-writes`,
		Args:    exactArgs("ID"),
	}
	discardWrites := cmd.Flags().Bool("discard-writes", false, "lose the writes that the table has taken since the load began")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		loads, err := c.Loads(cmd.Context())
		if err != nil {
			return err
		}
		load := client.Load{ID: args[0]} // one that has finished is not listed
		if i := slices.IndexFunc(loads, func(l client.Load) bool { return l.ID == load.ID }); i >= 0 {
			load = loads[i]
		}
		if load.Restore != "" {
			return usageErrorf("load %s is part of a restore, whose tables take their names together: run the restore again", load.ID)
		}
		load.DiscardWrites = *discardWrites
		if err := c.FinishLoad(cmd.Context(), load); err != nil {
			return err
		}
		return printDone(cmd, flags, map[string]string{"finished": load.ID}, "finished %s", load.ID)
	})
	return cmd
}
