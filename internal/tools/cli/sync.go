package cli

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// forEver is a --retry-for that never runs out, and to which a wait can still be added.
const forEver = time.Duration(math.MaxInt64 / 4)

type syncCommand struct {
	*clientFlags
	exportFlags
	zstd      bool
	deadline  string
	maxAge    time.Duration
	keep      int
	adopt     bool
	then      string
	limitRate byteSize
	fileSize  byteSize
}

// syncSummary is what sync --json prints.
type syncSummary struct {
	Target string `json:"target"`
	mirror.Result
	WireBytes int64   `json:"wire_bytes"` // all that went to the cluster and came from it
	Seconds   float64 `json:"seconds"`
}

func newSyncCommand() *cobra.Command {
	s := new(syncCommand)
	cmd := &cobra.Command{
		Use:   "sync TARGET [TABLE...]",
		Short: "Keep a copy of some tables up to date, unattended",
		Long: `Sync makes TARGET hold the tables, or all that the key may take, at one instant. It fetches only
what TARGET lacks, waits for a snapshot that is due, outlasts any outage until its deadline, and
goes on after a kill. Readers see the earlier copy or the new one, and never a mixture.
If TARGET is up to date, it does nothing.

A folder has current/, a link to a whole copy: current/TABLE/*.parquet or current/TABLE/*.csv,
and current/manifest.json, by which 'tidemark verify TARGET' checks it.

postgres://USER@HOST/DATABASE gets tables of the same names. They all change in one transaction,
which commits only once PostgreSQL's own rows have the export's count and checksum.
Give the password in $PGPASSWORD or ~/.pgpass.

s3://BUCKET/PREFIX gets a Delta table at PREFIX/TABLE. Each changes alone, by one commit that names
its instant. Credentials and the endpoint come from AWS's usual variables and files.

--then runs once a new copy is in place. If it fails or is killed, the next sync runs it again.
$TIDEMARK_COPY names the copy's folder, and $TIDEMARK_SNAPSHOT and $TIDEMARK_SNAPSHOT_TS its instant.

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 the snapshot expired, 4 the deadline passed,
5 no snapshot is within --max-age, 6 the key was refused, 7 the target cannot take a table as it now is.`,
		Example: `  tidemark sync books/
  tidemark sync books/ entries accounts --format csv --zstd
  tidemark sync books/ --snapshot nightly --deadline 06:00 --max-age 20h --keep 3 --then ./load.sh
  tidemark sync postgres://books@warehouse.example.com/books --snapshot nightly --deadline 06:00
  tidemark sync s3://acme-lake/books --snapshot nightly --keep 7`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) < 2 || args[0] == "" {
				return exactArgs("TARGET")(cmd, args[:min(1, len(args))])
			}
			return tableArgs(cmd, args[1:])
		},
		RunE: s.run,
	}
	s.clientFlags = addClientFlags(cmd)
	s.retryFlag.DefValue, s.retryFlag.Usage = "0s", "give up after this long without progress (by default only at --deadline)"
	s.formats = []string{"parquet", "csv", "ndjson"}
	s.addInstantFlags(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&s.zstd, "zstd", false, "compress CSV or NDJSON")
	flags.StringVar(&s.deadline, "deadline", "", "give up after this long, such as 4h, or at the next such local `time`, such as 06:00")
	flags.DurationVar(&s.maxAge, "max-age", 0, "take no snapshot that is older than this, but wait for one that is due")
	flags.IntVar(&s.keep, "keep", 0, "how many copies a folder or a bucket keeps from now on, with the current one (default: as before, and at first 2)")
	flags.BoolVar(&s.adopt, "adopt", false, "take the place of what no sync has made")
	flags.StringVar(&s.then, "then", "", "a shell `command` to run once a new copy is in place")
	flags.Var(&s.limitRate, "limit-rate", "most bytes a second to take from the network, such as 20MB")
	flags.Var(&s.fileSize, "file-size", "about how much NDJSON goes into each file of a Delta table (default: by its size)")
	flags.Lookup("file-size").Hidden = true // tests need many files of a small table
	return cmd
}

func (s *syncCommand) run(cmd *cobra.Command, args []string) error {
	start := time.Now()
	bar := display.NewBar(cmd.ErrOrStderr())
	defer bar.Close()
	job, err := s.job(cmd, args[1:], start)
	if err != nil {
		return err
	}
	job.Notify, job.Waiting, s.onRetry = bar.Println, bar.Waiting, bar.Waiting
	job.Progress = func(table string, done, total int64) { bar.TurnTo(table); bar.Set(done, total) }
	job.Preparing = func(table string, done float64) { bar.TurnTo(table); bar.Preparing(done) }
	summary := syncSummary{Target: withoutSecrets(args[0])}
	if job.Target, err = s.target(cmd, args[0], job.Notify); err != nil {
		return err
	}
	s.wire = new(atomic.Int64)
	s.outlast(job.Deadline)
	cluster, _ := s.config() // connecting reports what is wrong with it
	giveWayOnLoopback(cluster.URLs)
	if job.Client, err = s.connect(); err != nil {
		return err
	}
	defer job.Client.Close()

	summary.Result, err = job.Run(cmd.Context())
	bar.Close()
	if err != nil {
		return syncError{err}
	}
	summary.WireBytes, summary.Seconds = s.wire.Load(), time.Since(start).Seconds()
	if s.json {
		return printJSON(cmd.OutOrStdout(), summary)
	}
	if bar.OnTerminal() {
		bar.Println(summary.describe())
	}
	return nil
}

func (s syncSummary) describe() string {
	if s.UpToDate {
		return fmt.Sprintf("%s is up to date", s.Target)
	}
	var text strings.Builder
	for _, t := range s.Tables {
		fmt.Fprintf(&text, "%s: %s rows\n", t.Table, display.Count(t.Rows))
	}
	return text.String() + fmt.Sprintf("%s is at snapshot %s, verified, after %s on the wire in %.1fs",
		s.Target, s.SnapshotTS.String()+lateness(s.LateSeconds), display.Size(s.WireBytes), s.Seconds)
}

// job checks the flags and turns them into a job that still lacks its client, target and callbacks.
func (s *syncCommand) job(cmd *cobra.Command, tables []string, now time.Time) (job mirror.Job, err error) {
	job = mirror.Job{Tables: tables, MaxAge: s.maxAge, Keep: s.keep, BytesPerSecond: int64(s.limitRate)}
	if job.Request, err = s.request(cmd, ""); err != nil {
		return job, err
	}
	given := cmd.Flags().Changed
	if given("max-age") && s.maxAge <= 0 {
		return job, usageErrorf("--max-age must be positive")
	}
	if given("keep") && s.keep < 1 {
		return job, usageErrorf("--keep must be at least 1")
	}
	if given("deadline") {
		if job.Deadline, err = parseDeadline(s.deadline, now); err != nil {
			return job, err
		}
	}
	if !given("then") {
		return job, nil
	} else if strings.TrimSpace(s.then) == "" {
		return job, usageErrorf("--then is empty")
	}
	then := pull.Command{Script: s.then, Stdout: cmd.OutOrStdout(), Stderr: cmd.ErrOrStderr()}
	if s.json {
		then.Stdout = then.Stderr // stdout has only the summary
	}
	job.Then, err = then.Prepare(cmd.Context())
	return job, err
}

// parseDeadline reads a duration, or a time of day in the zone of now.
func parseDeadline(text string, now time.Time) (time.Time, error) {
	if d, err := time.ParseDuration(text); err == nil && d > 0 {
		return now.Add(d), nil
	}
	clock, err := time.Parse("15:04", text)
	if err != nil {
		return time.Time{}, usageErrorf("--deadline takes a positive duration such as 4h, or a time of day such as 06:00, and not %.40q", text)
	}
	for day := now.Day(); ; day++ {
		if at := time.Date(now.Year(), now.Month(), day, clock.Hour(), clock.Minute(), 0, 0, now.Location()); at.After(now) {
			return at, nil
		}
	}
}

// outlast has the client try for as long as the run lasts, unless the user has said otherwise.
func (s *syncCommand) outlast(deadline time.Time) {
	if !s.retryFlag.Changed {
		s.retryFor, s.tryingFor = forEver, "until it works"
		if !deadline.IsZero() {
			s.tryingFor = "until " + deadline.Format(time.TimeOnly)
		}
	}
	s.explainStalls()
}

// syncError is the failure of a sync that has begun, which has exit codes of its own.
type syncError struct{ error }

func (e syncError) Unwrap() error { return e.error }

// exit returns the exit code, if it is one that only sync has, and the code that --json gives.
func (e syncError) exit() (int, client.Code) {
	refusal, answered := errors.AsType[*client.Error](e)
	switch {
	case errors.Is(e, mirror.ErrThen):
		return exitFailure, "then_failed"
	case errors.Is(e, mirror.ErrDeadline):
		return exitDeadline, "deadline_passed"
	case errors.Is(e, mirror.ErrTooOld):
		return exitTooOld, "snapshot_too_old"
	case errors.Is(e, mirror.ErrUnfit):
		return exitUnfit, "target_unfit"
	case errors.Is(e, mirror.ErrInUse):
		return exitFailure, "target_in_use"
	case !answered:
		return exitFailure, "failed"
	case refusal.Code == client.Unauthorized, refusal.Code == client.Forbidden:
		return exitRefused, refusal.Code
	case refusal.Code == client.SnapshotExpired:
		return exitExpired, refusal.Code
	}
	return exitFailure, refusal.Code
}

// printSyncError prints the error for --json. It goes by the arguments, since a mistake in them ends their parsing.
func printSyncError(stdout io.Writer, args []string, exitCode int, err error) {
	if !slices.Contains(args, "--json") && !slices.Contains(args, "--json=true") {
		return
	}
	_, code := syncError{err}.exit()
	if exitCode == exitUsage {
		code = "usage"
	}
	_ = printJSON(stdout, struct { // stderr has it too
		Error    client.Error `json:"error"`
		ExitCode int          `json:"exit_code"`
	}{client.Error{Code: code, Message: err.Error()}, exitCode})
}
