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
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/bench"
	"github.com/quarrytide/tidemark/internal/localcluster"
)

// benchCommand holds the flags of the bench command.
type benchCommand struct {
	night      bench.Config
	nightFlags *pflag.FlagSet
	client     *clientFlags
	jsonFile   string

	worker      string
	coordinator string

	dev                localcluster.Config
	nodes              *nodeSettings
	killNode           int
	killAfter, killFor time.Duration
}

func newBenchCommand() *cobra.Command {
	b := &benchCommand{night: bench.DefaultConfig(), nodes: newNodeSettings(sharedMemory)}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a night of exports under live load, and check every answer",
		Long: `Bench loads a ledger, runs live traffic alone for a baseline, and then has partners pull
the table over links that drop. It checks every copy and read against its own replay of the
acknowledged transactions, and reports the longest wait for a copy. It needs an admin key.

It exits with 1 if the night fails a gate. docs/benchmark.md has the method.`,
		Example: `  tidemark bench --dev 5
  tidemark bench --dev 5 --start mixed --compare --kill-node 2
  tidemark bench --rows 50000000 --worker 1/8 --coordinator load0:7300`,
		Args: cobra.NoArgs,
		RunE: b.run,
	}
	b.client, b.nightFlags = addClientFlags(cmd), nightFlags(&b.night)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.AddFlagSet(b.nightFlags)
	flags.StringVar(&b.jsonFile, "json-file", "", "also write the report as JSON to this `file`")
	flags.StringVar(&b.worker, "worker", "", "be worker `I/N` (from 0) of N that are all started with the same flags")
	flags.StringVar(&b.coordinator, "coordinator", "", "`HOST:PORT` at which worker 0 waits for the others")
	flags.IntVar(&b.dev.Nodes, "dev", 0, "start a local cluster of `N` nodes, rather than use --url")
	flags.StringVar(&b.dev.Dir, "dir", "", "with --dev: keep the cluster in this `folder` (default: a temporary one)")
	flags.IntVar(&b.dev.Port, "port", 0, "with --dev: the first node's port (default: a free one)")
	flags.BoolVar(&b.dev.TLS, "tls", false, "with --dev: the nodes serve HTTPS")
	flags.IntVar(&b.killNode, "kill-node", 0, "with --dev: kill node `N` (from 1) in the night, and restart it")
	flags.DurationVar(&b.killAfter, "kill-after", 3*time.Second, "how far into the night")
	flags.DurationVar(&b.killFor, "kill-for", 5*time.Second, "how long it stays down")
	flags.AddFlagSet(b.nodes.flags)
	return cmd
}

// nightFlags are those that all workers must agree on.
func nightFlags(c *bench.Config) *pflag.FlagSet {
	f := pflag.NewFlagSet("night", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringVar(&c.Table, "table", c.Table, "the table's `name`; one that an earlier run left is used again")
	f.BoolVar(&c.Reload, "reload", c.Reload, "delete that table first")
	f.Uint64Var(&c.Ledger.Seed, "seed", c.Ledger.Seed, "seed of the rows, the requests and the drops")
	f.Int64Var(&c.Ledger.Rows, "rows", c.Ledger.Rows, "rows in the table")
	f.IntVar(&c.Ledger.Width, "width", c.Ledger.Width, "mean `bytes` in a row, as NDJSON")
	f.StringVar((*string)(&c.Ledger.Key), "key-shape", string(c.Ledger.Key), "int, string or composite")
	f.IntVar(&c.Ranges, "ranges", c.Ranges, "ranges to split a new table into (default: by its size and the cluster's)")

	l := &c.Load
	f.Float64Var(&l.Reads, "reads", l.Reads, "point reads a second")
	f.Float64Var(&l.Writes, "writes", l.Writes, "rows written a second")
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
	f.StringVar(&p.Start, "start", p.Start, "rush (within a second), staggered, or mixed (half each)")
	f.DurationVar(&p.Spread, "spread", p.Spread, "of staggered starts (default: the time of a write for every fifth row)")
	f.StringVar(&p.Format, "format", p.Format, "ndjson, csv, or mixed (half each)")
	f.IntVar(&p.Plain, "plain", p.Plain, "how many partners download as curl does")
	f.DurationVar(&p.Slow, "slow", p.Slow, "add an unscored partner that takes this long")
	f.IntVar(&p.Drops, "drops", p.Drops, "times that a link drops during a copy")
	f.Float64Var(&p.LinkMBps, "link-mb", p.LinkMBps, "each partner's link speed in MB/s (default: unlimited)")
	f.DurationVar(&p.Hold, "hold", p.Hold, "wait this long between creating an export and downloading it")
	f.BoolVar(&p.NoDownload, "no-download", p.NoDownload, "only hold the instants")
	f.BoolVar(&p.Compare, "compare", p.Compare, "compare each resumed copy with an unbroken download too")

	f.DurationVar(&c.Warmup, "warmup", c.Warmup, "live load that is not measured")
	f.DurationVar(&c.Baseline, "baseline", c.Baseline, "live load that is measured before the night")
	f.DurationVar(&c.Duration, "duration", c.Duration, "least length of the night")
	f.DurationVar(&c.Window, "window", c.Window, "p99 is checked in every window of this length")
	f.IntVar(&c.LoadWorkers, "load-workers", c.LoadWorkers, "workers that send the live load; the rest are partners (default: half)")
	return f
}

// validate returns this worker's number.
func (b *benchCommand) validate() (worker int, err error) {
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
	case b.dev.Nodes == 0 && (b.dev.Dir != "" || b.dev.Port != 0 || b.dev.TLS || len(changedArgs(b.nodes.flags)) > 0):
		return 0, errors.New("--dir, --port, --tls and the nodes' flags need --dev")
	case b.killNode < 0 || b.killNode > b.dev.Nodes:
		return 0, errors.New("--kill-node must name one of the nodes of --dev")
	}
	return worker, errors.Join(b.nodes.check(), b.night.Validate())
}

func (b *benchCommand) run(cmd *cobra.Command, _ []string) (err error) {
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	env := bench.Env{Coordinator: b.coordinator}
	if env.Worker, err = b.validate(); err != nil {
		return usageError{err}
	}
	if env.Worker == 0 {
		env.Logf = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
	}

	if b.dev.Nodes > 0 {
		stop, err := b.startCluster(ctx, &env, cancel)
		if err != nil {
			return err
		}
		defer stop()
	} else if env.Cluster, err = b.client.config(); err != nil {
		return err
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

	// The record grows all night. Without this floor under the heap, the baseline would see far more
	// garbage collections than the night, and every ratio to it would look better than it is.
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

// startCluster starts the cluster of --dev, and points env at it.
func (b *benchCommand) startCluster(ctx context.Context, env *bench.Env, fail func(error)) (stop func(), err error) {
	cfg := b.dev
	cfg.NodeFlags = changedArgs(b.nodes.flags)
	cfg.OnExit = func(n *localcluster.Node, _ error) { fail(n.ExitError()) }
	c, err := localcluster.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	env.Cluster = client.Config{URLs: c.URLs(), Key: c.AdminKey(), RetryFor: b.client.retryFor, TLS: c.ClientTLS()}
	b.client.caFile = c.CAFile() // for the partners' process
	for _, n := range c.Nodes() {
		if n.Number == b.killNode {
			env.Disturb = bench.Crash(n, b.killAfter, b.killFor, env.Logf)
		}
	}
	if b.killNode > 0 && env.Disturb == nil {
		c.Kill()
		return nil, usageErrorf("--kill-node %d was removed from this cluster", b.killNode)
	}
	return c.Kill, nil
}

// startPartners starts this program again as worker 1 of 2, at the lowest priority. Partners that shared
// a Go scheduler or a core with the live load would add their own work to the latency that it measures.
func (b *benchCommand) startPartners(ctx context.Context, cmd *cobra.Command, env bench.Env, fail func(error)) (wait func(), err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	args := append([]string{
		"-n", "19", self, "bench", "--worker=1/2", "--coordinator=" + env.Listener.Addr().String(),
		"--ca-file=" + b.client.caFile, "--retry-for=" + b.client.retryFor.String(),
	}, changedArgs(b.nightFlags)...)
	child := exec.CommandContext(ctx, "nice", args...)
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
		err = report.Print(cmd.OutOrStdout())
	}
	if b.jsonFile != "" {
		f, createErr := os.Create(b.jsonFile)
		if createErr != nil {
			return createErr
		}
		err = errors.Join(err, printJSON(f, report), f.Close())
	}
	if err == nil && !report.Passed {
		return errors.New("the night failed a gate")
	}
	return err
}
