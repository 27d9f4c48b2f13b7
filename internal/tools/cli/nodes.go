package cli

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
)

const (
	drainPollEvery = 500 * time.Millisecond
	// A removal is waited for until no replica has moved for drainStall, which allows for copying
	// one over a slow link, or for drainBlocked if the replicas have nowhere to go.
	drainStall, drainBlocked = 10 * time.Minute, 30 * time.Second
)

func newNodesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "List the nodes, cordon or remove one, or end a wait for one",
		Example: `  tidemark nodes
  tidemark nodes remove 4`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		return printNodes(cmd, flags, status.Nodes)
	})
	cmd.AddCommand(newNodesRemoveCommand(flags), newNodesCordonCommand(flags), newNodesUncordonCommand(flags),
		newNodesCanStopCommand(flags), newNodesVouchCommand(flags), newNodesGiveUpCommand(flags))
	return cmd
}

func printNodes(cmd *cobra.Command, flags *clientFlags, nodes []client.Node) error {
	header := []string{"ID", "URL", "ROLE", "STATE", "REPLICAS", "LEADERS", "DISK", "FREE", "READ P99", "EXPORTING", "SYNC P99", "LAG"}
	zoned := slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Zone != "" })
	if zoned {
		header = append(header, "ZONE")
	}
	return printList(cmd, flags, "nodes", nodes, header, func(n client.Node) []string {
		state := n.State
		if n.Oracle {
			state += ", oracle"
		}
		if n.CordonLeftSeconds > 0 {
			state += fmt.Sprint(", cordoned for ", display.Seconds(n.CordonLeftSeconds))
		} else if n.Yielding != "" {
			state += ", " + n.Yielding
		}
		if n.DiskPressure > 0 {
			state += ", disk low"
		}
		row := []string{fmt.Sprint(n.ID), n.URL, n.Role, state, strconv.Itoa(n.Replicas), strconv.Itoa(n.Leaders)}
		if n.State == "down" {
			row = append(row, "-", "-", "-", "-", "-", "-")
		} else {
			row = append(row, display.Size(n.DiskBytes), display.Size(n.DiskFreeBytes), fmt.Sprintf("%.1f ms", n.ReadP99Millis), display.Size(n.ExportBytesPerSecond)+"/s")
			row = append(row, fmt.Sprintf("%.1f ms", n.SyncP99Millis), describeLag(n))
		}
		if zoned {
			row = append(row, cmp.Or(n.Zone, "-"))
		}
		return row
	})
}

func describeLag(n client.Node) string {
	if n.Role == meta.ExportNode.String() {
		return fmt.Sprintf("%.0f ms", n.ObserverLagMillis)
	}
	return fmt.Sprint(n.RangesBehind, " ranges")
}

func newNodesRemoveCommand(flags *clientFlags) *cobra.Command {
	var noWait bool
	cmd := &cobra.Command{
		Use:   "remove ID",
		Short: "Move a node's replicas away and take it out of the cluster",
		Long: `Remove drains a node and waits until it has left the cluster. Then it can be switched off.
The command fails if the replicas have nowhere to go for 30 s, or none has moved for 10 minutes.
The draining goes on if it fails or is interrupted.`,
		Example: `  tidemark nodes remove 4`,
		Args:    exactArgs("ID"),
	}
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the draining has started")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		if err := c.RemoveNode(cmd.Context(), id); err != nil {
			return err
		}
		if noWait {
			return printDone(cmd, flags, map[string]uint32{"draining": id}, "node %d is draining", id)
		}
		if err := awaitRemoval(cmd, c, id); err != nil {
			return err
		}
		return printDone(cmd, flags, map[string]uint32{"removed": id}, "node %d has left the cluster", id)
	})
	return cmd
}

func awaitRemoval(cmd *cobra.Command, c *client.Client, id uint32) error {
	for reported, fewest, moved := "", math.MaxInt, time.Now(); ; {
		status, err := c.Status(cmd.Context())
		if err != nil {
			return fmt.Errorf("node %d is draining, but its progress is unknown: %w", id, err)
		}
		i := slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.ID == id })
		if i < 0 {
			return nil
		}
		if left := status.Nodes[i].Replicas; left < fewest {
			fewest, moved = left, time.Now()
		}
		if err := stalledDrain(status.Nodes, status.Nodes[i], time.Since(moved)); err != nil {
			return err
		}
		report := fmt.Sprintf("node %d: %d replicas left", id, status.Nodes[i].Replicas)
		if down := slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.ID != id && n.State == "down" }); down >= 0 {
			report += fmt.Sprintf("; node %d is down, and they may need it to move", status.Nodes[down].ID)
		}
		if report != reported {
			fmt.Fprintln(cmd.ErrOrStderr(), report)
			reported = report
		}
		if err := wait.For(cmd.Context(), drainPollEvery); err != nil {
			return err
		}
	}
}

// stalledDrain says why a node's removal is not worth waiting for, if no replica has left it for some time.
func stalledDrain(nodes []client.Node, leaver client.Node, still time.Duration) error {
	storage, takers := meta.StorageNode.String(), 0
	for _, n := range nodes {
		if n.ID != leaver.ID && n.Role == storage && n.State == string(meta.Up) && n.DiskPressure == 0 {
			takers++
		}
	}
	switch {
	case leaver.Role == storage && takers < meta.MaxReplicas && still > drainBlocked:
		return fmt.Errorf("node %d still has %d replicas, and they have nowhere to go: %d other storage nodes are up with room, and it takes %d. "+
			"The draining goes on once a node is started, added or given room", leaver.ID, leaver.Replicas, takers, meta.MaxReplicas)
	case still > drainStall:
		return fmt.Errorf("node %d still has %d replicas, and none has moved for %.0f minutes: their ranges may lack a majority. The draining goes on",
			leaver.ID, leaver.Replicas, drainStall.Minutes())
	}
	return nil
}
