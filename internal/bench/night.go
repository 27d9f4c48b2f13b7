// Package bench runs a night against a cluster: partners pull a table while it takes live traffic.
// It measures the longest wait for a verified copy, and what that cost the live traffic.
//
// A result is worth something only if it cannot flatter, so:
//
//   - Load is open loop. Latency counts from when a request was due, and a failure is infinitely slow.
//   - Nothing that the server says of its own data is trusted. Copies and point reads are checked against
//     a replay of the acknowledged transactions, rendered by package ledger.
//   - Every transaction's outcome is learnt, by repeating it if need be, or the run does not count.
//   - No check compares the clocks of two workers.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/ledger"
	"github.com/quarrytide/tidemark/internal/wait"
)

// Env is what differs between the workers of one run.
type Env struct {
	Cluster client.Config // with an admin key

	Worker      int
	Listener    net.Listener // for worker 0, if there are others
	Coordinator string       // for the others: the address of that listener

	// Logf, if set, is told of each step.
	Logf func(format string, args ...any)
	// Disturb, if set, is run from dusk on. The night lasts at least until it returns.
	Disturb func(context.Context) error
	// Midway, if set, is called as each of this worker's partners passes the middle of its copy,
	// with the HOST:PORT that has sent it the most.
	Midway func(addr string, offset int64)
}

// worker is one process of a run.
type worker struct {
	cfg    Config
	env    Env
	index  int
	ledger *ledger.Ledger
	client *client.Client
	team   *team
	rec    *recorder
	nextID int64        // above every id in the table when the load starts
	dawn   atomic.Int64 // when the load ends, as a Duration from its start
}

// Run plays one worker's part in a night. Only worker 0 gets a report.
// An error means that there was no whole night; a night that fails its gates is not an error.
func Run(ctx context.Context, cfg Config, env Env) (_ *Report, err error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if env.Logf == nil {
		env.Logf = func(string, ...any) {}
	}
	cfg = cfg.withDefaults()
	w := &worker{cfg: cfg, env: env, index: env.Worker, rec: &recorder{length: cfg.Window}}
	if w.ledger, err = ledger.New(cfg.Ledger); err != nil {
		return nil, err
	}
	if w.client, err = client.New(env.Cluster); err != nil {
		return nil, err
	}
	defer w.client.Close()

	if w.index == 0 {
		w.team, err = gatherTeam(ctx, env.Listener, cfg, env.Cluster.Key, env.Logf)
	} else {
		w.team, err = joinTeam(ctx, env.Coordinator, w.index, cfg, env.Cluster.Key)
	}
	if err != nil {
		return nil, err
	}
	defer w.team.close()
	defer context.AfterFunc(ctx, w.team.close)()

	report, err := w.run(ctx)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return report, nil
}

func (w *worker) run(ctx context.Context) (*Report, error) {
	r := &Report{Config: w.cfg}
	if err := w.setUp(ctx, r); err != nil {
		return nil, fmt.Errorf("setting up table %s: %w", w.cfg.Table, err)
	}
	partners, err := w.newPartners(ctx)
	defer w.dismiss(ctx, partners)
	if err != nil {
		return nil, err
	}
	if w.nextID, err = w.team.barrier(max(w.nextID, w.ledger.End())); err != nil {
		return nil, err
	}

	w.rec.start = time.Now()
	w.dawn.Store(math.MaxInt64)
	g, night := errgroup.WithContext(ctx)
	g.Go(func() error { return w.runTraffic(night, w.nextID) })
	g.Go(func() error { return w.runNight(night, partners, r) })
	if err := g.Wait(); err != nil {
		return nil, err
	}
	if err := w.team.collect(&w.rec.record); err != nil || w.index != 0 {
		return nil, err
	}
	return r, w.judge(ctx, r)
}

// setUp returns once the table is ready.
func (w *worker) setUp(ctx context.Context, r *Report) error {
	status, err := w.client.Status(ctx)
	if err != nil {
		return err
	}
	r.Nodes = len(status.Nodes)
	nodes, began := int64(max(r.Nodes, 1)), time.Now()
	var ranges int64
	if w.index == 0 {
		if ranges, err = w.prepareTable(ctx, nodes); err != nil {
			return err
		}
	}
	if ranges, err = w.team.barrier(ranges); err != nil || ranges == 0 {
		return err
	}
	if err := w.loadTable(ctx, ranges, nodes); err != nil {
		return err
	}
	if _, err := w.team.barrier(0); err != nil || w.index != 0 {
		return err
	}
	r.LoadTime = seconds(time.Since(began))
	return w.awaitReplication(ctx)
}

// newPartners returns this worker's share of the partners.
func (w *worker) newPartners(ctx context.Context) (partners []*partner, err error) {
	count, first := w.cfg.Partners.Count, w.cfg.LoadWorkers%w.cfg.Workers
	if w.cfg.Partners.Slow > 0 {
		count++
	}
	for i := w.index - first; i >= 0 && i < count; i += w.cfg.Workers - first {
		p, err := w.newPartner(ctx, i)
		if err != nil {
			return partners, err
		}
		partners = append(partners, p)
	}
	return partners, nil
}

func (w *worker) dismiss(ctx context.Context, partners []*partner) {
	ctx, cancel := tidyContext(ctx)
	defer cancel()
	for _, p := range partners {
		if err := p.close(ctx); err != nil {
			w.env.Logf("Could not delete the API key %s: %v", p.keyName, err)
		}
	}
}

// tidyContext gives a few seconds for tidying up, even after an interruption.
func tidyContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
}

// runNight runs the partners, waits for the cleanup, and sets dawn.
func (w *worker) runNight(ctx context.Context, partners []*partner, r *Report) error {
	m := &monitor{client: w.client, table: w.cfg.Table, now: w.rec.now}
	if w.index == 0 {
		defer background(ctx, m.run)()
	}
	w.env.Logf("Running the live load alone for %v", w.cfg.dusk())
	if err := wait.For(ctx, w.cfg.dusk()-w.rec.now()); err != nil {
		return err
	}
	if w.cfg.Partners.Count > 0 {
		w.env.Logf("Exporting while the load goes on")
	}

	var rest errgroup.Group
	rest.Go(func() error { return wait.For(ctx, w.cfg.Duration) })
	if w.env.Disturb != nil {
		rest.Go(func() error { return w.env.Disturb(ctx) })
	}
	var wg sync.WaitGroup
	for _, p := range partners {
		wg.Go(func() { p.run(ctx) })
	}
	wg.Wait()
	if _, err := w.team.barrier(0); err != nil {
		return err
	}

	var dawn time.Duration
	if w.index == 0 {
		w.env.Logf("Waiting for the cleanup")
		var err error
		if r.Cleanup, err = m.awaitCleanup(ctx, w.cfg.dusk()); err != nil {
			return err
		}
		if err := rest.Wait(); err != nil {
			return err
		}
		dawn = w.cfg.wholeWindows(w.rec.now())
	}
	agreed, err := w.team.barrier(int64(dawn))
	if err != nil {
		return err
	}
	w.dawn.Store(agreed)
	err = wait.For(ctx, time.Duration(agreed)-w.rec.now())
	r.Samples = m.series()
	return err
}

// judge takes the final export, replays the record, and completes the report.
func (w *worker) judge(ctx context.Context, r *Report) error {
	w.env.Logf("Checking every copy and read against a replay")
	rec := &w.rec.record
	var d digester
	export, err := w.exportTo(ctx, &d)
	r.Final = Copy{Partner: -1, Format: "ndjson", SnapshotTS: export.SnapshotTS, Rows: export.Rows, Bytes: export.Bytes, Received: new(d.digest())}
	if err != nil {
		r.Final.Problem = err.Error()
	}
	began := time.Now()
	r.check(w.ledger, rec)
	r.CheckTime = seconds(time.Since(began))
	r.measure(rec, time.Duration(w.dawn.Load()))
	return context.Cause(ctx)
}
