package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/backup"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
)

// backupRetryFor outlasts a restart of the whole cluster.
const backupRetryFor = 10 * time.Minute

// backupFlags are those that backup and restore share.
type backupFlags struct {
	*clientFlags
	shard client.Shard
	lease time.Duration
}

func addBackupFlags(cmd *cobra.Command, leaseUsage string) *backupFlags {
	f := &backupFlags{clientFlags: addClientFlags(cmd)}
	f.setRetryDefault(cmd, backupRetryFor)
	f.explainStalls()
	cmd.Flags().TextVar(&f.shard, "shard", client.Shard{}, "take only every Nth part, as machine `I/N`; number the machines from 0 or from 1")
	cmd.Flags().DurationVar(&f.lease, "lease", 0, leaseUsage)
	return f
}

// run does a job under a progress bar.
func (f *backupFlags) run(cmd *cobra.Command, dir string, do func(backup.Job) error) (err error) {
	bar := display.NewBar(cmd.ErrOrStderr())
	defer bar.Close()
	job := backup.Job{Dir: dir, Shard: f.shard, Notify: bar.Println, Progress: bar.Set}
	if job.LeaseSeconds, err = optionalSeconds(cmd, "lease", f.lease); err != nil {
		return err
	}
	f.onRetry = bar.Waiting
	if job.Client, err = f.connect(); err != nil {
		return err
	}
	defer job.Client.Close()
	return do(job)
}

// report prints result for --json, and otherwise its summary.
func (f *backupFlags) report(cmd *cobra.Command, done string, s backup.Summary, result any) error {
	if !s.Finished {
		return printDone(cmd, f.clientFlags, result, "shard %s is done, and the last shard finishes the %s", f.shard, cmd.Name())
	}
	return printDone(cmd, f.clientFlags, result, "%s %s", done, describeBackup(s))
}

func describeBackup(s backup.Summary) string {
	if len(s.Tables) == 0 {
		return "a cluster without tables"
	}
	tables := english.Plural(len(s.Tables), "table", "")
	if s.Partial {
		tables = "only the " + tables + " that served in an outage,"
	}
	return fmt.Sprintf("%s as of %s: %s rows, %s in %s of files",
		tables, display.WallTime(s.SnapshotTime), display.Count(s.Rows), display.Size(s.Bytes), display.Size(s.FileBytes))
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy every table at one instant into a folder, with keys, grants and schedules",
		Long: `Copies every table at one instant into a folder, with the keys' hashes, the grants,
the schedules and the key that signs manifests. Only you can read its files.

If it is stopped, run it again, and it goes on with the same instant.
A folder with a finished backup is refused, and never changed.

Several machines share a backup with --shard and the same --name. On a shared folder,
the last of them finishes it. Otherwise copy their folders into one, and run backup on that.`,
		Example: `  tidemark backup /backups/0105
  tidemark backup /mnt/backups/0105 --name 0105 --shard 2/8
  tidemark verify /backups/0105`,
		Args: exactArgs("DIR"),
	}
	flags := addBackupFlags(cmd, "hold the instant for at most this long (default 8h)")
	name := cmd.Flags().String("name", "", "a `name` that no finished backup of the cluster has had; all who give it get the same instant")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if flags.shard.N > 1 && *name == "" {
			return usageErrorf("--shard needs --name, or each machine would get an instant of its own")
		}
		var summary backup.Summary
		err := flags.run(cmd, args[0], func(job backup.Job) (err error) {
			summary, err = backup.Take(cmd.Context(), job, *name)
			return err
		})
		if err != nil {
			return err
		}
		return flags.report(cmd, "backed up", summary, summary)
	}
	return cmd
}

func (v *verifyCommand) runOnBackup(cmd *cobra.Command, dir string) error {
	for _, flag := range []string{"export", "sha256", "checksum", "bytes", "shard"} {
		if cmd.Flags().Changed(flag) {
			return usageErrorf("%s is a backup, which is checked whole against its own manifest: leave out --%s", dir, flag)
		}
	}
	summary, err := backup.Verify(cmd.Context(), dir)
	if err != nil {
		err = fmt.Errorf("%s is not a whole backup: %w", dir, err)
	}
	if v.json {
		return errors.Join(err, printJSON(cmd.OutOrStdout(), folderVerdict{Folder: dir, OK: err == nil, CheckedBy: bySHA256, Partial: summary.Partial}))
	} else if err == nil {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "a whole backup of", describeBackup(summary))
	}
	return err
}
