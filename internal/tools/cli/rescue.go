package cli

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/server/rescue"
)

func newRescueCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rescue FOLDER OUT",
		Short: "Write out the rows in a folder that the cluster has gone on without",
		Long: `Rescue reads a stopped node's folder, or an outgrown-* folder in it, and needs no cluster.
For each replica there, it writes the rows to a file of NDJSON in the folder OUT.
The writes of transactions that were under way go to a .pending file beside it.
The last writes of either file may never have been acknowledged.`,
		Example: `  tidemark ranges rescue /var/lib/tidemark/outgrown-1-Q7ZK2M rescued`,
		Args:    exactArgs("FOLDER", "OUT"),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		written, rows := []rescue.Replica{}, [][]string{{"TABLE", "ROWS", "PENDING", "FILE"}}
		var damage error
		err := rescue.Folder(cmd.Context(), vfs.Default, args[0], args[1], func(r rescue.Replica) {
			written, rows = append(written, r), append(rows, []string{r.Table, fmt.Sprint(r.Rows), fmt.Sprint(r.Pending), r.Path})
			if r.Damaged {
				damage = errors.Join(damage, fmt.Errorf("a bad block has hidden rows of %s, or their latest versions", r.Path))
			}
		})
		switch {
		case err != nil && len(written) == 0:
			return err
		case flags.json:
			return errors.Join(printJSON(cmd.OutOrStdout(), written), damage, err)
		}
		return errors.Join(printColumns(cmd.OutOrStdout(), rows), damage, err)
	}
	return cmd
}
