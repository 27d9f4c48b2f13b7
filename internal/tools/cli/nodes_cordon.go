package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// unseatStall is how long a cordon is waited for after a leadership last left its node.
const unseatStall = 10 * time.Second

func newNodesCordonCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cordon ID --for DURATION",
		Short: "Move a node's leaderships away, and keep its replicas for it",
		Long: `Cordon readies a node for maintenance, and waits until it leads nothing. For the given time its replicas are not
rebuilt elsewhere, however long it is down. The node goes on voting and answering calls until you stop it.`,
		Example: `  tidemark nodes cordon 4 --for 2h`,
		Args:    exactArgs("ID"),
	}
	length := cmd.Flags().Duration("for", 0, "how long the cordon lasts, such as 30m or 2h (required)")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		if *length < time.Second {
			return usageErrorf("cordon needs --for, with at least 1s")
		}
		if err := c.CordonNode(cmd.Context(), id, *length); err != nil {
			return err
		}
		switch left, err := awaitUnseated(cmd.Context(), c, id); {
		case err != nil:
			return fmt.Errorf("node %d is cordoned, but what it still leads is unknown: %w", id, err)
		case left > 0:
			fmt.Fprintf(cmd.ErrOrStderr(), "node %d still leads %d ranges, since their other voters are down, behind or cordoned\n", id, left)
		}
		return printDone(cmd, flags, map[string]uint32{"cordoned": id}, "node %d is cordoned for %v", id, *length)
	})
	return cmd
}

// awaitUnseated waits for as long as leaderships are leaving a node, and returns how many are left.
func awaitUnseated(ctx context.Context, c *client.Client, id uint32) (left int, _ error) {
	for moved := time.Now(); time.Since(moved) < unseatStall; {
		status, err := c.Status(ctx)
		i := slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.ID == id && n.Leaders > 0 })
		if err != nil || i < 0 {
			return 0, err
		}
		if leads := status.Nodes[i].Leaders; left == 0 || leads < left {
			left, moved = leads, time.Now()
		}
		if err := wait.For(ctx, drainPollEvery); err != nil {
			return 0, err
		}
	}
	return left, nil
}

func newNodesUncordonCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "uncordon ID",
		Short:   "End a node's cordon",
		Example: `  tidemark nodes uncordon 4`,
		Args:    exactArgs("ID"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			id, err := parseNodeID(args[0])
			if err == nil {
				err = c.UncordonNode(cmd.Context(), id)
			}
			if err != nil {
				return err
			}
			return printDone(cmd, flags, map[string]uint32{"uncordoned": id}, "node %d is no longer cordoned", id)
		}),
	}
}
