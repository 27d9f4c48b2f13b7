package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// wordTime is how long a command waits for the ranges that an operator's word should let go on. It allows for an election.
	wordTime = 20 * time.Second
	// vouchTime also allows for the longest that a vouch waits before it takes effect.
	vouchTime = identity.FarewellLife + identity.LapseMargin + wordTime/2
)

func newNodesVouchCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Say that no running node's disk was put back from an image",
		Long: `A node cannot tell a restart from the return of an old image of its disk, so its replicas count only once
their peers have confirmed them. If a peer stays down, as after a power cut, some ranges wait. Vouch ends that wait.
It takes effect once the nodes have run for 10 seconds, or for up to 30 after an orderly stop.

It covers only the nodes that are running now. If one of them did start from an image, acknowledged writes can be lost.
After a rollback that you made on purpose, it says that you accept that loss.`,
		Example: `  tidemark nodes vouch --secret-file /etc/tidemark/secret`,
		Args:    exactArgs(),
	}
	cmd.RunE = flags.connectedBySecret(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		ids, err := c.Vouch(cmd.Context())
		if err != nil {
			return err
		}
		if err := printDone(cmd, flags, map[string][]uint32{"vouched": ids}, "vouched for %s", nameNodes(ids)); err != nil {
			return err
		}
		reportRemainingOutages(cmd, c, vouchTime)
		return nil
	})
	return cmd
}

func newNodesGiveUpCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "give-up ID",
		Short: "Say that a node will never run again",
		Long: `Give-up ends every wait for a node that can end without losing a write, and has its replicas rebuilt elsewhere.
The node's data never counts again, and that cannot be undone. It is refused while the node runs.`,
		Example: `  tidemark nodes give-up 4 --secret-file /etc/tidemark/secret`,
		Args:    exactArgs("ID"),
	}
	cmd.RunE = flags.connectedBySecret(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		given, err := c.GiveUpNode(cmd.Context(), id)
		if err != nil {
			return err
		}
		message := "node %d has been given up"
		if !given.Recorded {
			message = "the running nodes have given up node %d, but the meta group is still down, so run this again if any of them restarts before it is back"
		}
		if err := printDone(cmd, flags, given, message, id); err != nil {
			return err
		}
		reportRemainingOutages(cmd, c, wordTime)
		return nil
	})
	return cmd
}

// reportRemainingOutages waits a while for every range to serve, and then says which do not. The word has been given whatever happens here.
func reportRemainingOutages(cmd *cobra.Command, c *client.Client, limit time.Duration) {
	ctx, cancel := context.WithTimeout(cmd.Context(), limit)
	defer cancel()
	var last client.Status
	for {
		status, err := c.Status(ctx)
		if err == nil {
			last = status
		}
		if err != nil || last.Unavailable == 0 || wait.For(ctx, drainPollEvery) != nil {
			break
		}
	}
	for _, o := range last.Outages {
		fmt.Fprintln(cmd.ErrOrStderr(), "still unavailable:", describeOutageAmong(o, last.Nodes))
	}
}

func newNodesCanStopCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "can-stop ID...",
		Short: "Check that every range would still serve if some nodes stopped",
		Long: `Can-stop exits with 0 if stopping those nodes now leaves every range and the meta group serving.
Otherwise it says which would not serve, and exits with 1. It reserves nothing, so stop no other node meanwhile.`,
		Example: `  tidemark nodes can-stop 2 5 8 && systemctl stop tidemark`,
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		ids := make([]uint32, len(args))
		for i, arg := range args {
			if ids[i], err = parseNodeID(arg); err != nil {
				return err
			}
		}
		check, err := c.CanStop(cmd.Context(), ids...)
		if err != nil {
			return err
		}
		if check.CanStop {
			return printDone(cmd, flags, check, "%s can stop", nameNodes(ids))
		}
		if flags.json {
			err = printJSON(cmd.OutOrStdout(), check)
		}
		why := "without " + nameNodes(ids) + ", these could not serve:"
		for _, o := range check.Outages {
			o.Vouch, o.GiveUp = false, false // no word is called for
			why += "\n  " + describeOutage(o)
		}
		return errors.Join(errors.New(why), err)
	})
	return cmd
}

func parseNodeID(text string) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, usageErrorf("%q is not a node's ID; 'tidemark nodes' lists them", text)
	}
	return uint32(id), nil
}
