package cli

import (
	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
)

func newBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backups",
		Short: "List the continuous backups, or forget one that has stopped",
		Long: `The cluster knows how far each continuous backup has got, and holds its last instant
until that one's lease runs out, so that the backup can go on by changes.`,
		Example: `  tidemark backups`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		list, err := c.Backups(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "backups", list.Backups, []string{"ID", "LOCATION", "EVERY", "COVERED UNTIL"}, func(b client.ContinuousBackup) []string {
			return []string{b.ID, b.Location, display.Seconds(b.IntervalSeconds), display.WallTime(b.CoveredAt)}
		})
	})
	cmd.AddCommand(deleting(&cobra.Command{
		Short:   "End a backup's alert and let go of its instant; its files stay, and if it goes on it copies every table",
		Example: `  tidemark backups delete fj3k2m7qa4zx`,
	}, flags, "ID", (*client.Client).DeleteBackup))
	return cmd
}
