package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/backup"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Bring a backup's tables back, all in one step",
		Long: `Checks a backup, builds hidden tables from it, and gives all of them their names in one step.
If it is stopped, run it again, and it sends only what the cluster lacks. It writes nothing to
LOCATION, which is a folder or s3://bucket/prefix.

From a continuous backup it takes the last instant at or before --at, or the last of all, and prints which.
It refuses a time before the first instant, in a gap, or more than one interval after the last.
It needs room in $TMPDIR for the changes since the tables' last whole copies.

A cluster that has never had a table also gets the keys, grants, schedules and signing key.
It keeps its own keys where the names are the same, as "admin" usually is.

A table that is replaced keeps its present columns, grants and schedules. Columns are matched by name,
and if it has rows, a column that the backup lacks needs --null-missing.

Several machines share a restore with --shard, and the last of them finishes it.
Each needs backup.json, the keys and its own parts. From a continuous backup, give all the same --at.`,
		Example: `  tidemark restore /backups/0105
  tidemark restore /backups/0105 --tables ledger,accounts --replace
  tidemark restore s3://backups/ledger --identity key.txt --at 2027-01-05T14:03:20Z --tables entries --as entries_old`,
		Args: exactArgs("LOCATION"),
	}
	flags := addBackupFlags(cmd, "if the restore stops, keep what it has sent for this long (default 1h)")
	var choice backup.Choice
	cmd.Flags().StringSliceVar(&choice.Tables, "tables", nil, "restore only these `tables`")
	cmd.Flags().StringVar(&choice.As, "as", "", "give the one table of --tables this `name`")
	at := cmd.Flags().String("at", "", "take the last instant at or before this `time`, such as 2027-01-05T14:03:20Z")
	addIdentityFlag(cmd)
	cmd.Flags().BoolVar(&choice.Replace, "replace", false, "replace the rows of tables that exist")
	cmd.Flags().BoolVar(&choice.DiscardWrites, "discard-writes", false, "with --replace, go on even if the tables are written to meanwhile, and lose those writes")
	cmd.Flags().BoolVar(&choice.ReviveColumns, "revive-columns", false, "with --replace, give a column that was dropped and added again the backup's values of that name")
	cmd.Flags().BoolVar(&choice.NullMissing, "null-missing", false, "with --replace, make columns that the backup lacks null, which erases their values in the table")
	cmd.Flags().BoolVar(&choice.ReviveKeys, "revive-keys", false, "with --at, restore the API keys as they were then, although they were deleted, narrowed or rotated later")
	cmd.Flags().BoolVar(&choice.NoKeys, "no-keys", false, "leave out the API keys and the signing key, as for a test cluster; their file is then not needed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("tables") && len(choice.Tables) == 0 {
			return usageErrorf("--tables is empty") // an unset variable must not mean every table
		}
		for i, name := range choice.Tables {
			choice.Tables[i] = strings.TrimSpace(name)
		}
		if cmd.Flags().Changed("as") && (choice.As == "" || len(choice.Tables) != 1) {
			return usageErrorf("--as needs a name, and --tables with one table")
		}
		identities, err := readIdentities(cmd)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("at") {
			if choice.At, err = time.Parse(time.RFC3339, *at); err != nil || choice.At.IsZero() {
				return usageErrorf("--at needs a time with its zone, such as 2027-01-05T14:03:20Z, and not %.100q", *at)
			}
		}
		var restored backup.Restored
		err = flags.run(cmd, args[0], func(job backup.Job) (err error) {
			job.Identities = identities
			restored, err = backup.Restore(cmd.Context(), job, choice)
			return err
		})
		if err != nil {
			return err
		}
		if !restored.Finished && restored.Lease > 0 {
			return printDone(cmd, flags.clientFlags, restored, "shard %s is done, and the last shard finishes the restore: start the next within %v", flags.shard, restored.Lease)
		}
		return flags.report(cmd, "restored", restored.Summary, restored)
	}
	return cmd
}
