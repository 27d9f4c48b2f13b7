package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// settlementFlags are the settlement night's, at the size for one machine of 32 cores.
const settlementFlags = "--tables=2 --rows=20000000 --width=400 --writes=30000 --joint-writes=0.5 --partners=200 --slices=188 " +
	"--one-instant=true --wan=true --drops=0 --drop-every=20s"

// regularFlags are the regular night's. The partners with slices start last, since an export node keeps no standing copy up while it has one of theirs.
const regularFlags = "--shape=tasks --reload=true --rows=480000 --ranges=12 --mix=append=1 --txn-rows=100 --large-every=100ms --large-rows=1000 " +
	"--partners=48 --slices=12 --start=staggered --spread=1m --hold=40s"

// benchCommand holds the flags of the bench command.
type benchCommand struct {
	night      bench.Config
	nightFlags *pflag.FlagSet
	client     *clientFlags
	jsonFile   string
	series     bool
	settlement bool
	regular    bool

	worker      string
	coordinator string
	relays      string

	dev                   *benchCluster
	loadCPUs, partnerCPUs host.Cores
}

func newBenchCommand() *cobra.Command {
	b := &benchCommand{night: bench.DefaultConfig(), dev: newBenchCluster()}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a night of exports under live load, and check every answer",
		Long: `Bench loads a ledger, runs live traffic alone for a baseline, and then has partners pull
the table over links that drop. It checks every copy and read against its own replay of the
acknowledged transactions, and reports the longest wait for a copy. It needs an admin key.

It exits with 1 if the night fails a gate, and with 4 if the night is void because its
baselines were disturbed. docs/benchmark.md has the method.

With --load-cpus, give the other three flags for cores too, or those processes share the load's.
With --cut-zone or --round-trip, traffic passes through relays in the bench, which count in the
load's CPU and take about a core for each GB/s. With --base-changed, partners make their earlier
copy up as they read it, which counts in theirs. With --compare they confirm no progress.`,
		Example: `  tidemark bench --dev 5 --export-nodes 2
  tidemark bench --dev 5 --control 1m
  tidemark bench --dev 5 --start mixed --compare --kill-node 2
  tidemark bench --dev 9 --export-nodes 3 --zones 3 --settlement --node-procs 2 --kill-zone 1 --kill-after 15s --kill-for 1m
  tidemark bench --rows 50000000 --worker 1/8 --coordinator load0:7300`,
		Args: cobra.NoArgs,
		RunE: b.run,
	}
	b.client, b.nightFlags = addClientFlags(cmd), nightFlags(&b.night)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.BoolVar(&b.settlement, "settlement", false, "take the defaults of the settlement night: "+settlementFlags)
	flags.BoolVar(&b.regular, "regular", false, "take the defaults of the regular night: "+regularFlags)
	flags.AddFlagSet(b.nightFlags)
	flags.StringVar(&b.jsonFile, "json-file", "", "also write the report as JSON to this `file`")
	flags.BoolVar(&b.series, "series", false, "also print each window's read p99, write p99 and MB/s on the wire")
	flags.StringVar(&b.worker, "worker", "", "be worker `I/N` (from 0) of N that are all started with the same flags")
	flags.StringVar(&b.coordinator, "coordinator", "", "`HOST:PORT` at which worker 0 waits for the others")
	flags.StringVar(&b.relays, "relays", "", "how the partners' process treats a local cluster's relays")
	flags.Lookup("relays").Hidden = true
	flags.IntVar(&b.dev.Nodes, "dev", 0, "start a local cluster of `N` storage nodes, rather than use --url")
	flags.AddFlagSet(b.dev.flags)
	flags.StringVar((*string)(&b.loadCPUs), "load-cpus", "", "the live load's `cores`")
	flags.StringVar((*string)(&b.partnerCPUs), "partner-cpus", "", "the partners' `cores`")
	cmd.AddCommand(newSecondNightCommand())
	return cmd
}

// nightFlags are those that all workers must agree on.
func nightFlags(c *bench.Config) *pflag.FlagSet {
	f := pflag.NewFlagSet("night", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringVar(&c.Table, "table", c.Table, "the table's `name`; one that an earlier run left is used again")
	f.BoolVar(&c.Reload, "reload", c.Reload, "delete that table first")
	f.Uint64Var(&c.Ledger.Seed, "seed", c.Ledger.Seed, "seed of the rows, the requests and the drops")
	f.Int64Var(&c.Ledger.Rows, "rows", c.Ledger.Rows, "rows in all tables together")
	f.IntVar(&c.Ledger.Width, "width", c.Ledger.Width, "mean `bytes` in a row of the ledger, as NDJSON")
	f.StringVar((*string)(&c.Ledger.Key), "key-shape", string(c.Ledger.Key), "int, string, uuid or composite")
	f.StringVar((*string)(&c.Ledger.Shape), "shape", string(c.Ledger.Shape), "the table's columns: ledger, tickets or events to tune on; orders, features or articles only to report on; tasks for --regular")
	f.IntVar(&c.Ranges, "ranges", c.Ranges, "ranges to split a new table into (default: by its size and the cluster's)")
	f.IntVar(&c.Replicas, "replicas", c.Replicas, "split new tables so that each storage node has about `N` replicas, in place of --ranges")
	f.IntVar(&c.Tables, "tables", c.Tables, "divide the rows and the live load among `N` tables")

	l := &c.Load
	f.Float64Var(&l.Reads, "reads", l.Reads, "point reads a second")
	f.Float64Var(&l.PlainReads, "plain-reads", l.PlainReads, "the `share` of the reads, from 0 to 1, that goes to random nodes over plain HTTP")
	f.Float64Var(&l.Writes, "writes", l.Writes, "rows written a second")
	f.Float64Var(&l.PlainWrites, "plain-writes", l.PlainWrites, "the `share` of the writes that goes to random nodes over plain HTTP")
	f.Float64Var(&l.JointWrites, "joint-writes", l.JointWrites, "the `share` of the writes that is in transfers over two tables; it needs --tables")
	f.IntVar(&l.Clients, "clients", l.Clients, "each worker spreads its live load over `N` Go clients, as that many programs would")
	f.IntVar(&l.TxnRows, "txn-rows", l.TxnRows, "a transaction writes from 1 to this many rows")
	f.Float64Var(&l.Skew, "skew", l.Skew, "Zipf exponent, below 1; 0 is uniform")
	f.Var(&l.Mix, "mix", "weights of transfer, update, insert, delete and append")
	f.Float64Var(&l.Hot, "hot", l.Hot, "further transfers a second that all involve one account")
	f.DurationVar(&l.LargeEvery, "large-every", l.LargeEvery, "send a large transaction this often")
	f.IntVar(&l.LargeRows, "large-rows", l.LargeRows, "rows in a large transaction")
	f.DurationVar(&l.SurgeAfter, "surge-after", l.SurgeAfter, "double the live load this far into the night")
	f.DurationVar(&l.Timeout, "timeout", l.Timeout, "a request fails this long after it was due")

	p := &c.Partners
	f.IntVar(&p.Count, "partners", p.Count, "scored partners")
	f.IntVar(&p.Slices, "slices", p.Slices, "how many of them are granted only one tenant's rows; the largest tenant has a quarter")
	f.BoolVar(&p.OneInstant, "one-instant", p.OneInstant, "all partners take one named snapshot, made as the night begins")
	f.BoolVar(&p.WAN, "wan", p.WAN, "give each partner a near, mid or far link, and a deadline of its own")
	f.DurationVar(&p.Slack, "slack", p.Slack, "what a deadline allows beyond 1.3 times the link's own time")
	f.DurationVar(&p.GiveUp, "give-up-after", p.GiveUp, "a partner fails if it has no copy by then, so that a very slow night still gets a report")
	f.StringVar(&p.Start, "start", p.Start, "rush (within a second), staggered, or mixed (half each)")
	f.DurationVar(&p.Spread, "spread", p.Spread, "the time over which staggered partners start (default: the time in which a fifth as many writes as rows arrive)")
	f.StringVar(&p.Format, "format", p.Format, "ndjson, csv, or mixed (half each)")
	f.IntVar(&p.Plain, "plain", p.Plain, "how many partners download as curl does")
	f.IntVar(&p.Parquet, "parquet", p.Parquet, "how many partners take Parquet parts; each partners' worker keeps one copy of those in memory")
	f.IntVar(&p.S3, "s3", p.S3, "how many of those run --s3-command, over their links")
	f.StringVar(&p.S3Command, "s3-command", p.S3Command, "a shell `command` that copies the parts in s3://$PARTS to its folder; AWS's usual variables and $PARTNER are set, and it is run again after a drop")
	f.DurationVar(&p.Slow, "slow", p.Slow, "add an unscored partner that takes this long")
	f.IntVar(&p.Drops, "drops", p.Drops, "times that a link drops during a copy")
	f.DurationVar(&p.DropEvery, "drop-every", p.DropEvery, "each link also drops at random, this often in the mean")
	f.Float64Var(&p.LinkMBps, "link-mb", p.LinkMBps, "each partner's link speed in MB/s (default: unlimited)")
	f.Float64Var(&p.BaseChanged, "base-changed", p.BaseChanged, "run a second night: partners have an earlier copy, in which this `share` of the rows differs")
	f.DurationVar(&p.Hold, "hold", p.Hold, "wait this long between creating an export and downloading it")
	f.BoolVar(&p.NoDownload, "no-download", p.NoDownload, "only hold the instants")
	f.BoolVar(&p.Compare, "compare", p.Compare, "compare each resumed copy with an unbroken download too")

	f.DurationVar(&c.Warmup, "warmup", c.Warmup, "live load that is not measured")
	f.DurationVar(&c.Baseline, "baseline", c.Baseline, "live load that is measured before the night; about as long as the night, from 1m to 5m")
	f.DurationVar(&c.After, "after", c.After, "the second baseline, after the cleanup (default: 1m, or --baseline if that is less)")
	f.DurationVar(&c.Control, "control", c.Control, "run a control night of this length, with no exports")
	f.DurationVar(&c.SlowestBaseline, "slowest-baseline", c.SlowestBaseline, "the read p99 of the baseline above which the night is void")
	f.Float64Var(&c.ControlDrift, "control-drift", c.ControlDrift, "the read drift of a control night beside this one; above 1.3, a slower second baseline is not lingering harm")
	f.IntVar(&c.Faults.Losses, "expect-losses", c.Faults.Losses, "`N` nodes will be killed, paused or cut off from outside in the night; a window after each is exempt")
	f.DurationSliceVar(&c.Faults.At, "fault-at", c.Faults.At, "other faults will be planted from outside at these `times` into the night; a window after each is exempt")
	f.DurationVar(&c.UndisturbedWait, "undisturbed-wait", c.UndisturbedWait, "the longest wait of this night without its fault; with it, the night may take 1.6 times as long")
	f.DurationVar(&c.Duration, "duration", c.Duration, "least length of the night")
	f.DurationVar(&c.Window, "window", c.Window, "p99 is checked in every window of this length")
	f.IntVar(&c.LoadWorkers, "load-workers", c.LoadWorkers, "workers that send the live load; the rest are partners (default: half)")
	return f
}

// takeDefaults sets the flags of the night that was asked for, except those that were given.
func (b *benchCommand) takeDefaults() error {
	var defaults string
	switch {
	case b.settlement && b.regular:
		return errors.New("give only one of --settlement and --regular")
	case b.settlement:
		defaults = settlementFlags
	case b.regular:
		defaults = regularFlags
	}
	for flag := range strings.FieldsSeq(defaults) {
		name, value, _ := strings.Cut(flag[len("--"):], "=")
		if !b.nightFlags.Changed(name) && (name != "width" || b.night.Ledger.Shape == ledger.Accounts) {
			if err := b.nightFlags.Set(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// validate returns this worker's number.
func (b *benchCommand) validate(ctx context.Context) (worker int, err error) {
	if err := b.takeDefaults(); err != nil {
		return 0, err
	}
	b.night.Workers = 2 // this process and its partners
	if b.worker != "" {
		if _, err := fmt.Sscanf(b.worker+"\n", "%d/%d\n", &worker, &b.night.Workers); err != nil || worker < 0 || worker >= b.night.Workers {
			return 0, fmt.Errorf("--worker must be I/N, with I from 0 to N-1, not %q", b.worker)
		}
	}
	switch {
	case b.worker != "" && b.night.Workers > 1 && b.coordinator == "":
		return 0, errors.New("--worker needs --coordinator")
	case b.worker == "" && b.coordinator != "":
		return 0, errors.New("--coordinator needs --worker")
	case b.dev.Nodes < 0 || b.dev.Nodes > 0 && (b.coordinator != "" || b.client.url != ""):
		return 0, errors.New("--dev takes a number of nodes, and goes with neither --url nor --coordinator")
	case b.nightFlags.Changed("width") && b.night.Ledger.Shape != ledger.Accounts:
		return 0, errors.New("--width goes only with --shape ledger, since every other shape has its own")
	case b.worker != "" && (b.loadCPUs != "" || b.partnerCPUs != ""):
		return 0, errors.New("--load-cpus and --partner-cpus do not go with --worker; start each worker under taskset")
	case b.loadCPUs != "" && (b.partnerCPUs == "" || b.dev.Nodes > 0 && b.dev.storageCPUs == ""):
		return 0, errors.New("--load-cpus needs --partner-cpus, and with --dev the nodes' cores too, or they would all share the load's")
	}
	for _, cores := range []host.Cores{b.dev.storageCPUs, b.dev.exportCPUs, b.loadCPUs, b.partnerCPUs} {
		if err := cores.Check(ctx); err != nil {
			return 0, err
		}
	}
	return worker, errors.Join(b.dev.validate(), b.night.Validate())
}

func (b *benchCommand) run(cmd *cobra.Command, _ []string) (err error) {
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	env := bench.Env{Coordinator: b.coordinator, Calm: host.DeferCollections}
	if env.Worker, err = b.validate(ctx); err != nil {
		return usageError{err}
	}
	if env.Worker == 0 {
		env.Logf = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
	}

	if err := b.loadCPUs.Confine(ctx); err != nil {
		return err
	}
	if b.dev.Nodes > 0 {
		defer b.dev.stop()
		if err := b.dev.start(ctx, &env, cancel); err != nil {
			return err
		}
		env.Cluster.RetryFor = b.client.retryFor
		b.client.caFile = env.Model.Cluster.CAFile() // for the partners' process
	} else if env.Cluster, err = b.client.config(); err != nil {
		return err
	}
	if b.worker == "1/2" && b.night.LoadWorkers < 2 { // the partners' process
		giveWayOnLoopback(env.Cluster.URLs)
	}
	switch b.relays {
	case throughRelays:
		env.Cluster.DialContext = localcluster.DialAsClient
	case aroundRelays:
		env.Cluster.DialContext = localcluster.DialUnrelayed
	}

	if env.Worker == 0 && b.night.Workers > 1 {
		if b.worker == "" {
			env.Coordinator = "127.0.0.1:0"
		}
		if env.Listener, err = net.Listen("tcp", env.Coordinator); err != nil {
			return err
		}
		defer env.Listener.Close()
	}
	if b.worker == "" {
		wait, err := b.startPartners(ctx, cmd, env, cancel)
		if err != nil {
			return err
		}
		defer wait()
	}

	// The partners' heap is small and busy. Without a minimum size for it, they would collect garbage many times a second.
	defer runtime.KeepAlive(make([]byte, 256<<20))

	report, err := bench.Run(ctx, b.night, env)
	if err != nil {
		cancel(err)
		return err
	}
	if report == nil {
		return nil
	}
	return b.print(cmd, report)
}

// startPartners starts this program again as worker 1 of 2, at the lowest priority. Partners that shared
// a Go scheduler or a core with the live load would add their own work to the latency that it measures.
func (b *benchCommand) startPartners(ctx context.Context, cmd *cobra.Command, env bench.Env, fail func(error)) (wait func(), err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	args := b.partnerCPUs.Command(append([]string{
		"nice", "-n", "19", self, "bench", "--worker=1/2", "--coordinator=" + env.Listener.Addr().String(),
		"--ca-file=" + b.client.caFile, "--retry-for=" + b.client.retryFor.String(),
		"--relays=" + b.dev.partnersRoute(),
	}, changedArgs(b.nightFlags)...)...)
	child := exec.CommandContext(ctx, args[0], args[1:]...)
	child.Env = append(os.Environ(), "TIDEMARK_URL="+strings.Join(env.Cluster.URLs, ","), "TIDEMARK_KEY="+env.Cluster.Key)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) } // it has keys to delete
	var complaint strings.Builder
	child.Stderr = &complaint
	if err := child.Start(); err != nil {
		return nil, fmt.Errorf("starting the partners: %w", err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := child.Wait(); err != nil && ctx.Err() == nil {
			fmt.Fprint(cmd.ErrOrStderr(), complaint.String())
			fail(fmt.Errorf("the partners' process failed: %w", err))
		}
	}()
	return func() { <-done }, nil
}

func (b *benchCommand) print(cmd *cobra.Command, report *bench.Report) (err error) {
	if b.client.json {
		err = printJSON(cmd.OutOrStdout(), report)
	} else {
		if b.series {
			err = report.PrintSeries(cmd.OutOrStdout())
		}
		err = errors.Join(err, report.Print(cmd.OutOrStdout()))
	}
	if b.jsonFile != "" {
		f, createErr := os.Create(b.jsonFile)
		if createErr != nil {
			return createErr
		}
		err = errors.Join(err, printJSON(f, report), f.Close())
	}
	if err != nil {
		return err
	}
	return report.Verdict.Err()
}
