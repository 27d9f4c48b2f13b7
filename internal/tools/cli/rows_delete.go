package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

// deletionReportEvery is the pause between two lines of a deletion's progress.
const deletionReportEvery = 10 * time.Second

func newRowsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rows",
		Short:   "Delete the rows that meet some conditions",
		Example: "  tidemark rows delete entries --where 'day<2026-01-01' --yes",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return usageErrorf("missing command: try 'tidemark rows delete --help'")
		},
	}
	cmd.AddCommand(newDeleteRowsCommand(addClientFlags(cmd)))
	return cmd
}

func newDeleteRowsCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete TABLE --where CONDITION... [--dry-run] --yes",
		Short: "Delete the rows that meet some conditions",
		Long: `Delete deletes every row that meets all of the conditions, in many small transactions.

It is not atomic: readers and exports may see a part of it, and if it is stopped, what it has deleted stays deleted.
It spares every row that is written after it has begun, and can be run again. It makes way for live traffic,
and waits if the rows that exports and snapshots still see would take half of any budget.`,
		Example: `  tidemark rows delete entries --where 'day<2026-01-01' --dry-run
  tidemark rows delete entries --where 'day<2026-01-01' --where 'state=settled' --yes`,
		Args: exactArgs("TABLE"),
	}
	var slice sliceFlags
	cmd.Flags().StringArrayVar(&slice.where, "where", nil, "only rows that meet this `condition`, such as 'id<1000' or 'kind in card,wire'; it may be repeated")
	dryRun := cmd.Flags().Bool("dry-run", false, "only count the rows that match")
	yes := cmd.Flags().Bool("yes", false, "delete them, which cannot be undone")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		switch {
		case len(slice.where) == 0:
			return usageErrorf("missing --where: to delete every row, replace or delete the table")
		case !*yes && !*dryRun:
			return usageErrorf("deleting rows cannot be undone: pass --yes, or --dry-run to count them")
		}
		return slice.check(cmd)
	}
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		where, err := slice.conditions(cmd.Context(), c, args[0])
		if err != nil {
			return err
		}
		req := client.DeleteRowsRequest{Table: args[0], Where: where, DryRun: *dryRun}
		if !*dryRun {
			fmt.Fprintln(cmd.ErrOrStderr(), "This is not atomic: if it is stopped, what it has deleted stays deleted, and it can be run again.")
			req.Progress = reportDeletion(cmd.ErrOrStderr())
		}
		done, err := c.DeleteRows(cmd.Context(), req)
		switch {
		case err != nil && done.Deleted > 0:
			return fmt.Errorf("stopped after deleting %s rows, so run it again for the rest: %w", humanize.Comma(done.Deleted), err)
		case err != nil:
			return err
		case *dryRun:
			return printDone(cmd, flags, done, "%s rows of %s match, and none was deleted", humanize.Comma(done.Matched), args[0])
		}
		if err := printDone(cmd, flags, done, "deleted %s rows of %s", humanize.Comma(done.Deleted), args[0]); err != nil || done.Busy == 0 {
			return err
		}
		return fmt.Errorf("%s matching rows are left, since they were written after this began: run it again if they should go too", humanize.Comma(done.Busy))
	})
	return cmd
}

// reportDeletion prints a line now and then, and at once when the deletion begins to wait.
func reportDeletion(to io.Writer) func(client.RowsDeleted) {
	last, waited := time.Now(), ""
	return func(now client.RowsDeleted) {
		switch {
		case now.WaitingFor != "" && now.WaitingFor != waited:
			fmt.Fprintf(to, "%s rows deleted; waiting for exports or snapshots to end, since more would strain %s\n", humanize.Comma(now.Deleted), now.WaitingFor)
		case now.WaitingFor == "" && time.Since(last) >= deletionReportEvery:
			fmt.Fprintf(to, "%s rows deleted\n", humanize.Comma(now.Deleted))
			last = time.Now()
		}
		waited = now.WaitingFor
	}
}
