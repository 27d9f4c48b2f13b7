package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func newDevCommand() *cobra.Command {
	cfg := localcluster.Config{DefaultPort: 7400}
	settings := newNodeSettings(sharedMemory)
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster of node processes on this machine",
		Long: `Dev starts node processes on loopback and stays in the foreground until it is stopped.
Run again on the same folder, it brings the same cluster back.

Once the cluster takes writes, DIR/cluster.json holds the admin key and each node's URL,
zone, process id and command. A node that dies is not restarted: run its command to do that.
One that was removed from the cluster stays out until you empty its folder.
SIGHUP is passed on to the nodes, which reload their TLS certificate.`,
		Example: "  tidemark dev --nodes 5 --dir /tmp/cluster --port 7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("nodes") && cfg.Nodes < 1 {
				return usageErrorf("--nodes must be at least 1")
			}
			if cfg.ExportNodes < 0 {
				return usageErrorf("--export-nodes must not be negative")
			}
			if cfg.Zones < 0 {
				return usageErrorf("--zones must not be negative")
			}
			if cfg.Dir == "" {
				return usageErrorf("--dir must name a folder")
			}
			if err := settings.check(); err != nil {
				return err
			}
			stderr := cmd.ErrOrStderr()
			cfg.NodeFlags = changedArgs(settings.flags)
			cfg.OnExit = func(n *localcluster.Node, err error) {
				if cmd.Context().Err() == nil { // Ctrl-C reaches the nodes too
					fmt.Fprintf(stderr, "Node %d ended (%s). Its log is %s\n", n.Number, exitReason(err), n.Log)
				}
			}
			hangups := catchHangups()
			c, err := localcluster.Start(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			fmt.Fprintf(stderr, "The cluster is up, and described in %s. Ctrl-C stops it. To use it:\n\n", c.ManifestFile())
			fmt.Fprintf(cmd.OutOrStdout(), "export TIDEMARK_URL=%s\nexport TIDEMARK_KEY=%s\n", strings.Join(c.URLs(), ","), c.AdminKey())
			if cfg.TLS {
				fmt.Fprintf(cmd.OutOrStdout(), "export TIDEMARK_CA_FILE=%s\n", shellQuote(c.CAFile()))
			}
			hangups.each(cmd.Context(), c.Reload)
			return c.Stop()
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Nodes, "nodes", 0, "number of storage nodes (default 3, or as many as the folder has)")
	flags.IntVar(&cfg.ExportNodes, "export-nodes", 0, "number of export nodes besides (default 0, or as many as the folder has)")
	flags.IntVar(&cfg.Zones, "zones", 0, "number of zones to deal the nodes of each role out to (default none, or as before)")
	flags.StringVar(&cfg.Dir, "dir", "tidemark-dev", "`folder` for the cluster's data and logs")
	flags.IntVar(&cfg.Port, "port", 0, "the first node's port; each later one's is 10 higher (default 7400, or as before)")
	flags.BoolVar(&cfg.TLS, "tls", false, "serve HTTPS, with a certificate from a new authority in DIR/ca.pem")
	flags.AddFlagSet(settings.flags)
	return cmd
}

func shellQuote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

func exitReason(err error) string {
	if err == nil {
		return "exit status 0"
	}
	return err.Error()
}
