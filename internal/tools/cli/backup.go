package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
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
func (f *backupFlags) run(cmd *cobra.Command, location string, do func(backup.Job) error) (err error) {
	bar := display.NewBar(cmd.ErrOrStderr())
	defer bar.Close()
	job := backup.Job{Location: location, Shard: f.shard, Notify: bar.Println, Progress: bar.Set}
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
	text := describeTables(s)
	for _, source := range s.Sources {
		text += fmt.Sprintf("\nsource %s is at %s, as of %s", source.Name, source.LSN, backup.FormatTime(source.Time))
	}
	for _, name := range s.MissingSources {
		text += fmt.Sprintf("\nit lacks the tables of source %s, which had no whole state", name)
	}
	return text
}

func kindOf(s backup.Summary) string {
	if s.MissingSources != nil {
		return "an undamaged backup of "
	}
	return "a whole backup of "
}

func describeTables(s backup.Summary) string {
	if len(s.Tables) == 0 {
		return "a cluster without tables"
	}
	tables := english.Plural(len(s.Tables), "table", "")
	if s.Partial {
		tables = "only the " + tables + " that served in an outage,"
	}
	return fmt.Sprintf("%s as of %s: %s rows, %s in %s of files",
		tables, backup.FormatTime(s.SnapshotTime), display.Count(s.Rows), display.Size(s.Bytes), display.Size(s.FileBytes))
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy every table into a folder or a bucket, with keys, grants and schedules, once or continuously",
		Long: `Copies every table at one instant, with the keys' hashes, the grants, the schedules and the key
that signs manifests. LOCATION is a folder, which only you can read, or s3://bucket/prefix.
Credentials and the endpoint come from AWS's usual variables and files.

If it is stopped, run it again, and it goes on with the same instant.
A location with a finished backup is refused, and never changed.

Several machines share a backup with --shard and the same --name. In a bucket or a shared folder,
the last of them finishes it. Otherwise copy their folders into one, and run backup on that.

With --continuous it runs until it is stopped. It adds the changes at each interval, takes whole
copies as it needs them, and deletes what --keep no longer needs. Run again, it goes on,
with the last run's --every, --keep and --lease unless they are given.
If two run at once, the later takes over, and the earlier fails.`,
		Example: `  tidemark backup /backups/0105
  tidemark backup s3://backups/0105 --name 0105 --shard 2/8
  tidemark backup s3://backups/ledger --continuous --every 10s --encrypt-to "$(age-keygen -y key.txt)"`,
		Args: exactArgs("LOCATION"),
	}
	flags, continuous := addBackupFlags(cmd, "hold an instant for at most this long (default 8h)"), addContinuousFlags(cmd)
	name := cmd.Flags().String("name", "", "a `name` that no finished backup of the cluster has had; all who give it get the same instant")
	encryptTo := cmd.Flags().StringArray("encrypt-to", nil, "encrypt rows, keys and grants to this age `recipient`; give it again for several")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := continuous.check(cmd); err != nil {
			return err
		} else if flags.shard.N > 1 && *name == "" {
			return usageErrorf("--shard needs --name, or each machine would get an instant of its own")
		}
		recipients, err := backup.ParseRecipients(*encryptTo)
		if err != nil {
			return usageErrorf("--encrypt-to: %v", err)
		}
		var summary backup.Summary
		err = flags.run(cmd, args[0], func(job backup.Job) (err error) {
			job.EncryptTo = recipients
			if continuous.on {
				return continuous.run(cmd, job, flags.json)
			}
			summary, err = backup.Take(cmd.Context(), job, *name)
			return err
		})
		if err != nil || continuous.on {
			return err
		}
		if err := flags.report(cmd, "backed up", summary, summary); err != nil || !summary.Finished || summary.MissingSources == nil {
			return err
		}
		return fmt.Errorf("the backup can be restored, but lacks the sources %q: take another once 'tidemark sources' shows that they are following", summary.MissingSources)
	}
	return cmd
}

func addIdentityFlag(cmd *cobra.Command) {
	cmd.Flags().String("identity", "", "the `file` with the age private key of an encrypted backup")
}

func readIdentities(cmd *cobra.Command) (backup.Identities, error) {
	if !cmd.Flags().Changed("identity") {
		return nil, nil
	}
	path := cmd.Flag("identity").Value.String()
	if strings.HasPrefix(path, "AGE-SECRET-KEY-") { // an error would repeat it
		return nil, usageErrorf("--identity takes the name of a file, and not the key itself")
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, usageErrorf("--identity: %v", err)
	}
	defer file.Close()
	identities, err := backup.ParseIdentities(file)
	if err != nil {
		return nil, usageErrorf("--identity %s: %v", path, err)
	}
	return identities, nil
}

// runOnAnyBackup is for the target of a sync, whose verdict must not pass for that of a backup in the same place.
func (v *verifyCommand) runOnAnyBackup(cmd *cobra.Command, location string) error {
	if !backup.IsIn(cmd.Context(), location) {
		return nil
	}
	return v.runOnBackup(cmd, location)
}

func (v *verifyCommand) runOnBackup(cmd *cobra.Command, location string) error {
	for _, flag := range []string{"export", "sha256", "checksum", "bytes", "shard", "public-key"} {
		if cmd.Flags().Changed(flag) {
			return usageErrorf("%s is taken for a backup, which is checked whole against its own manifest: leave out --%s", location, flag)
		}
	}
	identities, err := readIdentities(cmd)
	if err != nil {
		return err
	}
	summary, err := backup.Verify(cmd.Context(), location, identities)
	if err != nil {
		err, summary.Spans = fmt.Errorf("%s is not a whole backup, or cannot be checked: %w", location, err), nil
	}
	backup.NoteWithheld(func(note string) { cmd.PrintErrln(note) }, summary.Withheld)
	if v.json {
		return errors.Join(err, printJSON(cmd.OutOrStdout(), folderVerdict{Folder: location, OK: err == nil, CheckedBy: bySHA256, Partial: summary.Partial, Spans: summary.Spans,
			Sources: summary.Sources, MissingSources: summary.MissingSources}))
	} else if err == nil {
		_, err = fmt.Fprint(cmd.OutOrStdout(), kindOf(summary), describeBackup(summary), "\n", describeSpans(summary.Spans))
	}
	return err
}
