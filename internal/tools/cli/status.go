package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's nodes, ranges and snapshots",
		Example: `  tidemark status
  tidemark status --json | jq .under_replicated
  tidemark status --secret-file /etc/tidemark/secret   # while the meta group is down`,
		Args: exactArgs(),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = flags.connectedBySecret(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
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
		err = printColumns(cmd.OutOrStdout(), slices.Concat([][]string{{"Ranges", ranges}}, outageLines(status), [][]string{
			{"Pinned instants", strconv.Itoa(status.Snapshots)},
			{"Old versions", size(status.HistoryBytes)},
			{"Export cache", size(status.CacheBytes)},
			{},
		}))
		if err != nil {
			return err
		}
		return printNodes(cmd, flags, status.Nodes)
	})
	return cmd
}

// outageLines says which tables cannot serve, and what they wait for.
func outageLines(status client.Status) (lines [][]string) {
	for _, o := range status.Outages {
		what := "the meta group, and so every table"
		if o.Table != "" {
			what = fmt.Sprintf("%d of the ranges of table %s", o.Ranges, o.Table)
		}
		cause := "no leader has been elected; the nodes' logs say why"
		if len(o.WaitingFor) > 0 {
			cause = "waiting for " + nameNodes(o.WaitingFor)
		}
		lines = append(lines, []string{"Unavailable", what + ": " + cause})
	}
	return lines
}

// nameNodes returns "node 1", or "nodes 1, 2".
func nameNodes(ids []uint32) string {
	if len(ids) == 1 {
		return fmt.Sprint("node ", ids[0])
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprint(id)
	}
	return "nodes " + strings.Join(names, ", ")
}
