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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Env is what differs between the workers of one run.
type Env struct {
	Cluster client.Config // with an admin key
	Model   Model         // for worker 0, if it has started the cluster

	Worker      int
	Listener    net.Listener // for worker 0, if there are others
	Coordinator string       // for the others: the address of that listener

	// Logf, if set, is told of each step.
	Logf func(format string, args ...any)
	// Disturb, if set, is run when the night starts. The night lasts at least until it returns.
	Disturb Disturbance
	// Hog, if set, is run when the night starts, and its context ends with the exports. The gates make no allowance for it.
	Hog func(context.Context) error
	// Midway, if set, is called as each of this worker's partners passes the middle of its copy,
	// with the HOST:PORT that has sent it the most.
	Midway func(addr string, offset int64)
	// Calm, if set, is called as a worker's live load begins, to keep the process's own pauses out of the latencies.
	Calm func() (resume func())
}

// worker is one process of a run.
type worker struct {
	cfg       Config
	env       Env
	index     int
	tables    []*table
	client    *client.Client   // the first of clients
	clients   []*client.Client // of the storage nodes
	direct    *direct
	plain     *balanced
	seen      observed
	robbed    map[string][]*localcluster.Node // by a [Theft]'s name for them
	partStore partStore
	team      *team
	rec       *recorder
	strays    sync.WaitGroup // requests that belong to no stream
	nextID    int64          // above every id in the table when the load starts
	nightEnd  atomic.Int64   // when the second baseline and the load end, as a Duration from its start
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
	w := &worker{cfg: cfg, env: env, index: env.Worker, rec: newRecorder(cfg.Window), direct: newDirect(env.Cluster), robbed: map[string][]*localcluster.Node{}}
	defer w.direct.transport.CloseIdleConnections()
	if w.tables, err = cfg.tables(); err != nil {
		return nil, err
	}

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

	if err := w.connect(ctx); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer func() {
		for _, c := range w.clients {
			c.Close()
		}
	}()

	report, err := w.run(ctx)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return report, nil
}

// connect learns the cluster's nodes, and makes clients that send live traffic to its storage nodes only.
func (w *worker) connect(ctx context.Context) error {
	cfg := w.env.Cluster
	first, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer first.Close()
	status, err := first.Status(ctx)
	if err != nil {
		return err
	}
	w.seen.nodes, w.plain = status.Nodes, &balanced{direct: w.direct, schema: w.tables[0].schema}
	if cfg.URLs, w.plain.nodes, err = liveURLs(cfg.URLs, status.Nodes); err != nil {
		return err
	}
	w.clients = make([]*client.Client, w.cfg.Load.Clients)
	for i := range w.clients {
		if w.clients[i], err = client.New(cfg); err != nil {
			return err
		}
	}
	w.client = w.clients[0]
	return nil
}

func (w *worker) run(ctx context.Context) (*Report, error) {
	r := &Report{Config: w.cfg, Model: w.env.Model, TLS: strings.HasPrefix(w.plain.nodes[0], "https:")}
	r.Config.Ledger.Width = w.tables[0].Width // a shape may have its own
	if err := w.setUp(ctx, r); err != nil {
		return nil, err
	}
	partners, err := w.newPartners(ctx)
	defer w.dismiss(ctx, partners)
	if err != nil {
		return nil, err
	}
	if r.LoadTime > 0 { // the partners' grants call for standing copies, so this comes after those
		if err := AwaitSettled(ctx, w.client, w.env.Cluster, w.env.Logf); err != nil {
			return nil, err
		}
	}
	resume := func() {}
	if w.index < w.cfg.LoadWorkers && w.env.Calm != nil {
		resume = sync.OnceFunc(w.env.Calm())
		defer resume()
	}
	if w.nextID, err = w.team.barrier(max(w.nextID, w.tables[0].End())); err != nil {
		return nil, err
	}

	w.rec.start = time.Now()
	w.nightEnd.Store(math.MaxInt64)
	g, night := errgroup.WithContext(ctx)
	g.Go(func() error { return w.runTraffic(night, w.nextID) })
	g.Go(func() error { return w.runPhases(night, partners, r) })
	err = g.Wait()
	w.strays.Wait()
	if err != nil {
		return nil, err
	}
	resume() // the replay needs more memory than the load
	w.partStore.digest(ctx, w.rec.Copies)
	if err := w.team.collect(&w.rec.record); err != nil || w.index != 0 {
		return nil, err
	}
	return r, w.judge(ctx, r)
}

// setUp returns once the tables are loaded.
func (w *worker) setUp(ctx context.Context, r *Report) error {
	r.Nodes = len(w.seen.nodes)
	for _, n := range w.seen.nodes {
		if roleOf(n) == exportRole {
			r.ExportNodes++
		}
	}
	r.StorageNodes = r.Nodes - r.ExportNodes
	nodes, began := int64(max(r.StorageNodes, 1)), time.Now()
	loaded := false
	for _, t := range w.tables {
		fresh, err := w.setUpTable(ctx, t, nodes)
		if err != nil {
			return fmt.Errorf("setting up table %s: %w", t.name, err)
		}
		loaded = loaded || fresh
	}
	if loaded && w.index == 0 {
		r.LoadTime = seconds(time.Since(began))
	}
	return nil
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
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, p := range partners {
		wg.Go(func() {
			if err := p.close(ctx); err != nil {
				w.env.Logf("Could not delete the API key %s: %v", p.keyName, err)
			}
		})
	}
}

// tidyContext gives a few seconds for tidying up, even after an interruption.
func tidyContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
}

// judge takes the final export, replays the record, and completes the report.
func (w *worker) judge(ctx context.Context, r *Report) error {
	w.env.Logf("Checking every copy and read against a replay")
	rec := &w.rec.record
	for _, t := range w.tables {
		var d digester
		export, err := w.exportTo(ctx, t, &d)
		final := Copy{Partner: -1, Table: t.index, Format: "ndjson", SnapshotTS: export.SnapshotTS, Rows: export.Rows, Bytes: export.Bytes, Received: new(d.digest())}
		if err != nil {
			final.Problem = err.Error()
		}
		if t.index == 0 {
			r.Final = final
		} else {
			r.OtherFinals = append(r.OtherFinals, final)
		}
	}
	began := time.Now()
	r.check(w.tables, rec)
	r.CheckTime = seconds(time.Since(began))
	r.measure(rec, &w.seen)
	return context.Cause(ctx)
}
