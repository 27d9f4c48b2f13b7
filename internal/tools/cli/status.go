package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's nodes, ranges and snapshots",
		Example: `  tidemark status
  tidemark status --json | jq .under_replicated`,
		Args: exactArgs(),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(cmd.OutOrStdout(), status)
		}
		ranges := fmt.Sprintf("%d, of which %d under-replicated", status.Ranges, status.UnderReplicated)
		if status.MetaUnderReplicated {
			ranges = fmt.Sprintf("%d, of which %d under-replicated; the meta group is under-replicated", status.Ranges, status.UnderReplicated-1)
		}
		err = printColumns(cmd.OutOrStdout(), [][]string{
			{"Ranges", ranges},
			{"Pinned instants", strconv.Itoa(status.Snapshots)},
			{"Old versions", size(status.HistoryBytes)},
			{"Export cache", size(status.CacheBytes)},
			{},
		})
		if err != nil {
			return err
		}
		return printNodes(cmd, flags, status.Nodes)
	})
	return cmd
}
