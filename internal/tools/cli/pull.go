package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/pull"
	"github.com/spf13/cobra"
)

const (
	pullRetryFor    = time.Hour
	maxPullParallel = 64
)

// foreignEndings are the file endings of formats that pull does not write.
var foreignEndings = []string{".gz", ".bz2", ".xz", ".zip", ".tsv", ".xls", ".xlsx"}

var errCompressedParquet = usageErrorf("Parquet is compressed already: leave out .zst and --zstd")

type pullCommand struct {
	*clientFlags
	exportFlags
	output    string
	command   string
	base      string
	changes   string
	noBase    bool
	zstd      bool
	noSHA256  bool
	parallel  int
	wait      time.Duration
	limitRate byteSize
	shard     client.Shard
	ownFolder bool
}

func newPullCommand() *cobra.Command {
	p := new(pullCommand)
	cmd := &cobra.Command{
		Use:   "pull TABLE... (-o FILE | -o FOLDER/ | --exec COMMAND)",
		Short: "Download a table as it stands now",
		Long: `Pull creates an export, downloads it, verifies it and deletes it.

FILE is replaced only by a copy that is whole and verified. After any interruption, the same
command goes on from its last byte. The name of FILE sets the format, unless
--format does: .csv, .parquet or else NDJSON, and .zst after it compresses.
If FILE holds an earlier copy, only the cells that differ from it are fetched.

With -o FOLDER/, pull takes one or more tables at one instant. It writes a file for each,
and then FOLDER/manifest.json, which exists only while the files are those that it describes.
With --format parquet, each table is a folder of parts in place of a file, and the manifest is signed
by the cluster. That folder is replaced in one step, and parts that are right are not fetched again.

With --exec, a shell runs COMMAND once the whole copy is verified in a temporary file in
$TMPDIR, which is its input. It runs with -e and -o pipefail, so pull fails if any stage fails.
A program behind a failed filter still sees an ordinary end, so commit only after &&.

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 the snapshot expired during this
run, or its export was deleted (the next run starts a new export).`,
		Example: `  tidemark pull ledger -o ledger.ndjson
  tidemark pull ledger -o ledger.csv.zst --snapshot nightly-0105 --limit-rate 20MB
  tidemark pull entries accounts -o books/ --format csv --snapshot nightly@2027-01-06T01:00:00Z --wait 2h
  tidemark pull ledger -o tuesday.csv --base monday.csv
  tidemark pull ledger -o changes.csv --snapshot tuesday --since monday
  tidemark pull ledger -o new.csv --base old.csv --changes changes.csv
  tidemark pull entries -o mine.csv --columns id,amount --where 'amount>=100' --where 'kind in card,wire'
  tidemark pull ledger -o ledger.parquet --json
  tidemark pull ledger -o lake/ --format parquet --snapshot nightly@2027-01-06T01:00:00Z --shard 2/8
  tidemark pull ledger --format csv --exec 'gzip > new.csv.gz && mv new.csv.gz ledger.csv.gz'`,
		Args: tableArgs,
		RunE: p.run,
	}
	p.clientFlags = addClientFlags(cmd)
	p.setRetryDefault(cmd, pullRetryFor)
	p.explainStalls()
	p.addExportFlags(cmd, "ndjson", "csv", "parquet")
	flags := cmd.Flags()
	flags.StringVarP(&p.output, "output", "o", "", "the `file` to write, - for stdout, or a folder if it ends with /")
	flags.StringVar(&p.command, "exec", "", "a shell `command` that reads the table, in place of -o; pull succeeds only if it does too")
	flags.StringVar(&p.base, "base", "", "an earlier copy in the same format or in Parquet, as a `file` or folder; only cells that differ from it are fetched (default: what -o replaces, unless the link is quicker)")
	flags.BoolVar(&p.noBase, "no-base", false, "fetch every row, and do not read the copy that -o replaces")
	flags.StringVar(&p.changes, "changes", "", "also write the changes from --base to this `file`, as --since would; unless its name sets a format, it has that of -o")
	flags.DurationVar(&p.wait, "wait", 0, "wait this long for a --snapshot that a schedule has yet to take")
	flags.TextVar(&p.shard, "shard", client.Shard{}, "take only every Nth Parquet part of a --snapshot, as machine `I/N`; number the machines from 0 or from 1")
	flags.BoolVar(&p.ownFolder, "own-folder", false, "with --shard, show this shard's parts at once, since the others go to other folders")
	flags.BoolVar(&p.zstd, "zstd", false, "compress the output, whatever its name")
	// Without the SHA-256 a pull takes a third less CPU, and is no longer held to the 1.3 to 1.7 GB/s that one core can hash. It is off by
	// default because that hash is the only proof of a copy once its export has ended. Use it on a link of over 2 Gbit/s, for a copy that
	// nobody will verify later. journal/pull-speed.md has the numbers.
	flags.BoolVar(&p.noSHA256, "no-sha256", false, "leave out the copy's SHA-256, which is quicker; each piece is still checked, but verify --export cannot check the copy later, and --changes knows it only by its extended attribute")
	flags.IntVar(&p.parallel, "parallel", 0, "pieces to fetch at once (by default it adapts)")
	flags.Var(&p.limitRate, "limit-rate", "most bytes a second to take from the network, such as 20MB")
	return cmd
}

func (p *pullCommand) run(cmd *cobra.Command, args []string) error {
	cluster, _ := p.config() // connecting reports what is wrong with it
	giveWayOnLoopback(cluster.URLs)
	if strings.HasSuffix(p.output, "/") {
		return p.runToFolder(cmd, args)
	}
	if len(args) > 1 {
		return usageErrorf("a second table, %q, needs a folder: -o FOLDER/, with the slash", args[1])
	}
	job, err := p.job(cmd, args[0])
	if err != nil {
		return err
	}
	var to target
	if p.output != "" {
		if to, err = findTarget(p.output); err != nil {
			return err
		}
		if job.BaseIfQuicker && !to.stream {
			job.Base = to.path
		}
	}
	bar := display.NewBar(cmd.ErrOrStderr())
	defer bar.Close()
	if ending := strings.ToLower(filepath.Ext(p.output)); slices.Contains(foreignEndings, ending) {
		bar.Println(fmt.Sprintf("Note: %s will not be a %s file. Pull writes .ndjson and .csv, either with .zst, and .parquet.", p.output, ending))
	}
	job.Notify, job.Progress, job.Preparing = bar.Println, bar.Set, bar.Preparing
	p.onRetry = bar.Waiting
	if job.Client, err = p.connect(); err != nil {
		return err
	}
	defer job.Client.Close()
	job.Where = p.whereOf(job.Client, args[0])

	start := time.Now()
	var result pull.Result
	if p.command != "" {
		result, err = job.ToCommand(cmd.Context(), pull.Command{Script: p.command, Stdout: cmd.OutOrStdout(), Stderr: cmd.ErrOrStderr()})
	} else {
		result, err = to.receive(cmd.Context(), job, cmd.OutOrStdout())
	}
	bar.Close()
	if err != nil {
		return pullError{err}
	}
	took := time.Since(start)
	if p.json {
		report := cmd.OutOrStdout()
		if to.fd == stdoutFD {
			report = cmd.ErrOrStderr()
		}
		err := printJSON(report, struct {
			pull.Result
			File    string  `json:"file,omitempty"`
			Seconds float64 `json:"seconds"`
		}{result, p.output, took.Seconds()})
		if err != nil {
			return pullError{err}
		}
		return nil
	}
	if bar.OnTerminal() {
		bar.Println(fmt.Sprintf("%s: %s rows, %s at snapshot %s, verified, in %s",
			result.Table, display.Count(result.Rows), display.Size(result.Bytes), result.SnapshotTS.String()+lateness(result.LateSeconds), took.Round(100*time.Millisecond)))
	}
	return nil
}

func (p *pullCommand) whereOf(c *client.Client, table string) pull.Where {
	return pull.Where{Typed: p.where, Read: func(ctx context.Context, snapshot string) ([]client.Condition, error) {
		return p.conditionsIn(ctx, c, table, snapshot)
	}}
}

// formOf returns the format, if anything names one, and whether it is compressed.
func formOf(output, format string, zstd bool) (string, pull.Container) {
	name, compressed := strings.CutSuffix(strings.ToLower(output), ".zst")
	format = cmp.Or(format, map[string]string{".csv": "csv", ".parquet": "parquet"}[filepath.Ext(name)])
	if compressed || zstd {
		return format, pull.Zstd
	}
	return format, pull.Plain
}

// job checks the flags and turns them into a job that still lacks its client and callbacks.
func (p *pullCommand) job(cmd *cobra.Command, table string) (pull.Job, error) {
	job := pull.Job{Base: p.base, SkipSHA256: p.noSHA256, Parallel: p.parallel, BytesPerSecond: int64(p.limitRate)}
	if p.output == "" && strings.TrimSpace(p.command) == "" {
		return job, usageErrorf("say where to write: -o FILE, -o - for stdout, or --exec COMMAND")
	}
	if p.output != "" && p.command != "" {
		return job, usageErrorf("give either -o or --exec")
	}
	if p.parallel < 0 || p.parallel > maxPullParallel {
		return job, usageErrorf("--parallel must be from 1 to %d", maxPullParallel)
	}
	var err error
	if job.Changes, err = p.changesFile(cmd); err != nil {
		return job, err
	}
	p.format, job.Container = formOf(p.output, p.format, p.zstd)
	if job.Request, err = p.request(cmd, table); err != nil {
		return job, err
	}
	job.Request.Wait = p.wait
	if p.wait < 0 || p.wait > 0 && p.snapshot == "" {
		return job, usageErrorf("--wait needs --snapshot, and a time that is not negative")
	}
	if job.Request.Format == "parquet" {
		if job.Container == pull.Zstd {
			return job, errCompressedParquet
		}
		job.Container = pull.Parts
		if !strings.HasSuffix(p.output, "/") {
			job.Request.Format, job.Container = "ndjson", pull.Parquet
		}
	}
	if p.noBase && p.base != "" {
		return job, usageErrorf("give either --base or --no-base")
	}
	job.BaseIfQuicker = p.base == "" && !p.noBase && job.Request.Since == "" && job.Container != pull.Parts
	job.Shard, job.OwnFolder = p.shard, p.ownFolder
	if p.ownFolder && p.shard.N == 0 {
		return job, usageErrorf("--own-folder needs --shard")
	}
	if p.shard.N > 0 && job.Container != pull.Parts {
		return job, usageErrorf("--shard divides Parquet parts, so it needs --format parquet and -o FOLDER/")
	} else if p.shard.N > 0 && p.snapshot == "" {
		return job, usageErrorf("--shard needs --snapshot, or each machine would get an instant of its own")
	}
	return job, nil
}
