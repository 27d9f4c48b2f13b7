package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	rushSpread = time.Second
	// ledgerRatio is about how many times as long a ledger's NDJSON is as its columns. It is used only to decide where a link drops.
	ledgerRatio = 6.6
	// The largest tenant has one row in largestTenant. That too is used only to guess at a size that is not known yet.
	largestTenant = 4
	// partnerPatience is how long a partner keeps trying without receiving anything.
	partnerPatience = 5 * time.Minute
	confirmEvery    = time.Second
)

// partner is one team that pulls the tables, with its own API key and its own link.
type partner struct {
	plan    Copy // what its copies have in common
	worker  *worker
	start   time.Duration // after nightStart
	rng     *mathrand.Rand
	link    *link
	client  *client.Client
	plain   plainClient
	keyName string

	downloading sync.Mutex
}

// planPartner decides how and when partner i downloads. The slow partner comes after the others in number.
func planPartner(cfg Partners, i int) (c Copy, start time.Duration) {
	c = Copy{Partner: i, Format: cfg.Format, Slow: i == cfg.Count}
	if cfg.Format == mixed {
		c.Format = base.Format(i / 2 % 2).String() // in pairs, so that a mixed start has both formats in each half
	}
	if c.Slow {
		return c, 0
	}
	c.Slice = max(whole, sliceOf(i-(cfg.Count-cfg.Slices)))
	c.Link = cfg.linkFor(c.Slice).name
	c.Plain = i >= cfg.Count-cfg.Plain
	if rank, picked := spreadOut(i, cfg.Parquet, cfg.Count-cfg.Plain); picked {
		c.Format = parquet
		_, c.S3 = spreadOut(rank, cfg.S3, cfg.Parquet)
	}
	spread := rushSpread
	if cfg.Start == staggered || cfg.Start == mixed && i%2 == 1 {
		spread = cfg.Spread
	}
	return c, spread * time.Duration(i) / time.Duration(cfg.Count)
}

// spreadOut picks some of n numbers at even steps. It reports whether i is one of those, and how many come before it.
func spreadOut(i, some, n int) (rank int, picked bool) {
	if i >= n {
		return 0, false
	}
	return i * some / n, i*some/n < (i+1)*some/n
}

func (w *worker) newPartner(ctx context.Context, i int) (*partner, error) {
	meter := func(bytes int) { w.rec.received(delivery{WireBytes: int64(bytes)}) }
	p := &partner{
		worker: w, keyName: "bench-" + rand.Text()[:12],
		rng: mathrand.New(mathrand.NewPCG(^w.cfg.Ledger.Seed, uint64(i))),
	}
	p.plan, p.start = planPartner(w.cfg.Partners, i)
	p.link = newLink(w.env.Cluster.DialContext, w.cfg.Partners.linkFor(p.plan.Slice), meter)
	key := client.Key{Name: p.keyName, Role: "partner"}
	for _, t := range w.tables {
		p.plan.Slice.allow(&key, t)
	}
	key, err := w.client.CreateKey(ctx, key)
	if err != nil {
		return nil, fmt.Errorf("creating a key for partner %d: %w", i, err)
	}
	cfg := w.env.Cluster
	cfg.Key, cfg.Transport, cfg.DialContext, cfg.RetryFor = key.Key, nil, p.link.dial, partnerPatience
	p.client, err = client.New(cfg)
	p.plain = plainClient{
		transport: &http.Transport{DialContext: p.link.dial, TLSClientConfig: cfg.TLS, DisableCompression: true, DisableKeepAlives: true},
		patience:  partnerPatience,
	}
	return p, err
}

// close deletes the partner's key, which also ends an export that an interrupted run leaves behind.
func (p *partner) close(ctx context.Context) error {
	p.client.Close()
	return p.worker.client.DeleteKey(ctx, p.keyName)
}

// run makes the partner's copies and records them. It asks for all tables at once, and downloads one at a time.
func (p *partner) run(ctx context.Context, at cutOff) {
	w := p.worker
	_ = wait.For(ctx, w.cfg.nightStart()+p.start-w.rec.now()) // if it is interrupted, so is each request
	if mean := w.cfg.Partners.DropEvery; mean > 0 {
		rng := mathrand.New(mathrand.NewPCG(p.rng.Uint64(), 0))
		defer background(ctx, func(ctx context.Context) { p.link.dropAtRandom(ctx, mean, rng) })()
	}
	var tables sync.WaitGroup
	for _, t := range w.tables {
		tables.Go(func() {
			c := p.plan
			c.Table, c.Floor = t.index, at.floor
			if at.name == "" {
				c.Floor = w.rec.newestAcked()
			}
			if err := p.pull(ctx, &c, client.ExportRequest{Table: t.name, Format: c.Format, Snapshot: at.name}); err != nil {
				c.Problem, c.Done = err.Error(), seconds(w.rec.now())
			}
			w.rec.update(func() { w.rec.Copies = append(w.rec.Copies, c) })
		})
	}
	tables.Wait()
}

func (p *partner) pull(ctx context.Context, c *Copy, req client.ExportRequest) (err error) {
	cfg, rec := p.worker.cfg, p.worker.rec
	if hold := cfg.Partners.Hold; hold > 0 {
		req.IdleSeconds = new((hold + partnerPatience).Seconds())
	}
	c.Asked = seconds(cfg.nightStart() + p.start)
	var export client.Export
	defer func(ctx context.Context) {
		if export.ID != "" {
			err = errors.Join(err, p.client.DeleteExport(ctx, export.ID))
		}
	}(ctx)
	if limit := cfg.Partners.GiveUp; limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, cfg.nightStart()+p.start+limit-rec.now(), fmt.Errorf("it gave up after %v", limit))
		defer cancel()
	}
	export, err = p.client.StartExport(ctx, client.NewIdempotencyKey(), req)
	if err == nil && (c.Format != parquet || c.S3 || cfg.Partners.NoDownload) { // pull fetches parts while later ones are being made
		export, err = p.client.AwaitExport(ctx, export, nil)
	}
	if err != nil {
		return fmt.Errorf("creating the export: %w", err)
	}
	c.Created, c.SnapshotTS, c.Rows, c.Bytes = seconds(rec.now()), export.SnapshotTS, export.Rows, export.Bytes

	if err := wait.For(ctx, cfg.Partners.Hold); err != nil {
		return err
	}
	p.downloading.Lock()
	defer p.downloading.Unlock()
	if !cfg.Partners.NoDownload {
		err = p.download(ctx, c, export)
	}
	c.Done = seconds(rec.now())
	c.WireBytes, c.Drops = p.link.takeTotals()
	if err != nil || !cfg.Partners.Compare || c.Format == parquet {
		return err
	}
	p.link.dropAfter(nil)
	unbroken, err := p.plain.unbroken(ctx, export)
	c.Unbroken = &unbroken
	p.link.takeTotals() // they are no part of the next copy
	return err
}

func (p *partner) download(ctx context.Context, c *Copy, export client.Export) error {
	cfg, rec := p.worker.cfg.Partners, p.worker.rec
	wireBytes := float64(export.Bytes)
	if t := p.worker.tables[c.Table]; export.Preparing() {
		export.Rows = t.Rows / max(largestTenant*int64(c.Slice), 1)
		export.Bytes = int64(float64(export.Rows*int64(t.Width))/ledgerRatio) + 1
	}
	if !c.Plain && !c.S3 {
		wireBytes = float64(export.Rows) * float64(p.worker.tables[c.Table].Width) / ledgerRatio
		if cfg.BaseChanged > 0 {
			wireBytes *= cfg.BaseChanged
		}
	}
	cuts := make([]int64, cfg.Drops)
	for i := range cuts {
		cuts[i] = int64(p.rng.Float64() * wireBytes)
	}
	p.link.dropAfter(cuts)

	var d digester
	var stored atomic.Int64
	began := rec.now()
	count := func(n int64) error {
		now := rec.now()
		rec.received(delivery{ExportBytes: n})
		done := stored.Add(n)
		if done == n {
			c.FirstByte = seconds(now)
		}
		if midway := p.worker.env.Midway; midway != nil && done-n < export.Bytes/2 && done >= export.Bytes/2 {
			midway(p.link.busiest(), done)
		}
		if c.Slow {
			return wait.For(ctx, began+time.Duration(float64(cfg.Slow)*float64(done)/float64(export.Bytes))-now)
		}
		return nil
	}
	sink := base.WriterFunc(func(b []byte) (int, error) {
		if _, err := d.Write(b); err != nil {
			return 0, err
		}
		return len(b), count(int64(len(b)))
	})
	takePart := func(sha256 string, data []byte) error {
		p.worker.partStore.put(sha256, data)
		c.parts = append(c.parts, sha256)
		return count(int64(len(data)))
	}

	var err error
	if !c.Plain && !c.S3 && !cfg.Compare { // what is confirmed may not be read again
		defer background(ctx, func(ctx context.Context) { p.confirm(ctx, export.ID, &stored) })()
	}
	switch {
	case c.Plain:
		err = p.plain.download(ctx, export, sink)
	case c.S3:
		err = p.runCommand(ctx, c, export.S3, takePart)
	case c.Format == parquet:
		take := func(part client.Part, data []byte) error { return takePart(part.SHA256, data) }
		err = p.client.DownloadParts(ctx, export, client.PartsOptions{Idle: partnerPatience, Renew: client.NoRenewal}, take)
	default:
		options := client.DownloadOptions{Idle: partnerPatience, Renew: client.NoRenewal} // an export that ends early is a finding
		if cfg.BaseChanged > 0 {
			options.Base = earlierCopy(p.worker.tables[c.Table], c.instant(), cfg.BaseChanged)
		}
		err = p.client.Download(ctx, export, sink, options)
	}
	c.Received = new(d.digest())
	if err != nil || c.Format != parquet {
		return err
	}
	active, err := p.client.AwaitExport(ctx, export, nil)
	c.Rows, c.Bytes = active.Rows, active.Bytes
	if err == nil && c.Bytes != stored.Load() {
		return fmt.Errorf("its parts have %d bytes, but %d were announced", stored.Load(), c.Bytes)
	}
	return err
}

// confirm tells the cluster what it may let go of, as the pull command does.
func (p *partner) confirm(ctx context.Context, id string, stored *atomic.Int64) {
	var confirmed int64
	for wait.For(ctx, confirmEvery) == nil {
		// A failure costs only some storage, until the next try.
		if n := stored.Load(); n > confirmed && p.client.ConfirmProgress(ctx, id, n) == nil {
			confirmed = n
		}
	}
}

// background runs f until stop is called, which waits for it.
func background(ctx context.Context, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		f(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
