package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
)

func newSnapshotsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshots",
		Short: "List, create or delete named snapshots",
		Long:  `A named snapshot is one instant of one or more tables, which many exports can share.`,
		Example: `  tidemark snapshots create nightly-0105 --tables ledger,accounts
  tidemark pull ledger --snapshot nightly-0105 -o ledger.ndjson`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		snapshots, err := c.Snapshots(cmd.Context())
		if err != nil {
			return err
		}
		header := []string{"NAME", "TABLES", "TIMESTAMP", "EXPIRES", "TAKEN"}
		return printList(cmd, flags, "snapshots", snapshots, header, func(s client.Snapshot) []string {
			return []string{s.Name, strings.Join(s.Tables, ","), s.SnapshotTS.String(), display.WallTime(s.ExpiresAt), display.WallTime(s.SnapshotTime) + lateness(s.LateSeconds)}
		})
	})

	var tables []string
	var lease time.Duration
	create := &cobra.Command{
		Use:     "create NAME --tables A,B",
		Short:   "Pin the present under a name",
		Example: `  tidemark snapshots create nightly-0105 --tables ledger --lease 12h`,
		Args:    exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if len(tables) == 0 {
				return usageErrorf("name the tables to pin: --tables A,B")
			}
			seconds, err := optionalSeconds(cmd, "lease", lease)
			if err != nil {
				return err
			}
			s, err := c.CreateSnapshot(cmd.Context(), client.SnapshotRequest{Name: args[0], Tables: tables, LeaseSeconds: seconds})
			if client.CodeOf(err) == client.SnapshotExpired {
				return fmt.Errorf("the name %s has been used, so choose another: %w", args[0], err)
			} else if err != nil {
				return err
			}
			for _, table := range tables {
				if !slices.Contains(s.Tables, table) {
					return fmt.Errorf("snapshot %s exists already, without the table %s", s.Name, table)
				}
			}
			return printDone(cmd, flags, s, "snapshot %s holds timestamp %s until %s", s.Name, s.SnapshotTS, display.WallTime(s.ExpiresAt))
		}),
	}
	create.Flags().StringSliceVar(&tables, "tables", nil, "the `tables` to pin")
	create.Flags().DurationVar(&lease, "lease", 0, "hold it for at most this long (default 8h)")

	cmd.AddCommand(create, deletingTagged(&cobra.Command{
		Short:   "End a named snapshot; exports that use it run on",
		Example: `  tidemark snapshots delete nightly-0105`,
	}, flags, (*client.Client).DeleteSnapshot, (*client.Client).DeleteSnapshotIfMatch))
	return cmd
}

// lateness follows the name or the time of a snapshot. It is empty for one that was on time.
func lateness(seconds float64) string {
	if seconds == 0 {
		return ""
	}
	return " (" + display.Seconds(seconds) + " late)"
}
