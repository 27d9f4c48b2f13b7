package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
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
		lines := slices.Concat([][]string{{"Ranges", ranges}}, outageLines(status), upkeepLines(status))
		if !slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return o.Table == "" }) { // only the meta group knows these
			lines = append(lines, [][]string{
				{"Pinned instants", strconv.Itoa(status.Snapshots)},
				{"Old versions", display.Size(status.HistoryBytes)},
				{"Export cache", display.Size(status.CacheBytes)},
			}...)
		}
		for _, s := range status.Sources {
			lines = append(lines, []string{"Source", fmt.Sprintf("%s, %s, with a lag of %s", s.Name, s.State, sourceLag(s))})
		}
		if err := printColumns(cmd.OutOrStdout(), append(lines, nil)); err != nil {
			return err
		}
		return printNodes(cmd, flags, status.Nodes)
	})
	return cmd
}

func outageLines(status client.Status) (lines [][]string) {
	for _, o := range status.Outages {
		lines = append(lines, []string{"Unavailable", describeOutageAmong(o, status.Nodes)})
	}
	for _, table := range status.LostRows {
		lines = append(lines, []string{"Unavailable", "some rows of table " + table + ", which are in a bad block on every replica: see 'tidemark ranges recover'"})
	}
	for _, table := range status.LostOutcomes {
		lines = append(lines, []string{"Unavailable", "transactions with an id in table " + table + ", since a range of the rows that it has replaced is lost: see 'tidemark ranges recover'"})
	}
	for _, n := range status.Nodes {
		if n.Waiting != "" {
			lines = append(lines, []string{fmt.Sprintf("Node %d waits", n.ID), n.Waiting})
		}
	}
	return lines
}

// describeOutageAmong also names the last resort, if none of the nodes that the ranges wait for is a member any more.
func describeOutageAmong(o client.Outage, members []client.Node) string {
	mayReturn := slices.ContainsFunc(members, func(n client.Node) bool { return slices.Contains(o.WaitingFor, n.ID) })
	if len(o.WaitingFor) > 1 && !mayReturn && !o.Vouch && o.Table != "" && len(o.LostState) == 0 {
		return describeOutage(o) + ", which are gone for good: see 'tidemark ranges recover'"
	}
	if o.Table == "" && len(o.WaitingFor) > 0 && !o.Vouch && !o.GiveUp && len(o.WentBack)+len(o.LostState) == 0 {
		return describeOutage(o) + ". If those disks are lost for good, see 'tidemark ranges recover --help'"
	}
	return describeOutage(o)
}

// describeOutage says which table cannot serve, what it waits for, and what else would do.
func describeOutage(o client.Outage) string {
	text := "the meta group, and so every table"
	if o.Table != "" {
		text = fmt.Sprintf("%d of the ranges of table %s", o.Ranges, o.Table)
	}
	if len(o.WentBack) > 0 {
		return text + ": the disks of " + nameNodes(o.WentBack) + " have gone back, so acknowledged writes may be missing. " +
			"Start every node, each on the latest folder that it has, and then run 'tidemark nodes vouch' to go on from the latest replica that is left"
	}
	if len(o.LostState) > 0 {
		text += ": a bad block has taken the saved state on " + nameNodes(o.LostState) + ", and no running node can supply it"
		if len(o.WaitingFor) > 0 {
			return text + ". Start " + nameNodes(o.WaitingFor) + ", or else see 'tidemark ranges recover'"
		}
		return text + ": see 'tidemark ranges recover'"
	}
	if len(o.WaitingFor) == 0 && o.Vouch {
		return text + ": its voters have restarted and cannot confirm each other, and wait for 'tidemark nodes vouch' if no running node's disk was put back from an image"
	}
	if len(o.WaitingFor) == 0 {
		return text + ": no leader has been elected, and the nodes' logs say why"
	}
	text += ": waiting for " + nameNodes(o.WaitingFor)
	var words []string
	if o.Vouch {
		words = append(words, "'tidemark nodes vouch' if no running node's disk was put back from an image")
	}
	if o.GiveUp {
		words = append(words, "'tidemark nodes give-up' if that node will never run again")
	}
	if words != nil {
		text += ", or for " + strings.Join(words, " and ")
	}
	return text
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
