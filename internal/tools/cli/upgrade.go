package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

func newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Show how far a rolling upgrade has come, or finish it",
		Example: `  tidemark upgrade
  tidemark upgrade finish`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "nodes", status.Nodes, []string{"ID", "URL", "STATE", "RUNS AT VERSION", "ITS RELEASE KNOWS"}, func(n client.Node) []string {
			if n.ReleaseVersion == 0 {
				return []string{fmt.Sprint(n.ID), n.URL, n.State, "-", "-"}
			}
			return []string{fmt.Sprint(n.ID), n.URL, n.State, strconv.Itoa(n.Version), strconv.Itoa(n.ReleaseVersion)}
		})
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "finish",
		Short: "Turn on the formats of the release that every node runs",
		Long: `Until an upgrade is finished, the nodes keep to the earlier release's formats, and any of them can go back to it.
Finish ends that for good. It is refused while a node is down, or runs an earlier release than another.`,
		Example: `  tidemark upgrade finish`,
		Args:    exactArgs(),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			upgrade, err := c.FinishUpgrade(cmd.Context())
			if err != nil {
				return err
			}
			if !upgrade.Raised {
				return printDone(cmd, flags, upgrade, "the cluster is already at version %d, the latest that its nodes know", upgrade.ClusterVersion)
			}
			return printDone(cmd, flags, upgrade, "the cluster is now at version %d", upgrade.ClusterVersion)
		}),
	})
	return cmd
}
