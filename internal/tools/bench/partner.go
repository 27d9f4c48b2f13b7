package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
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
	// partnerPatience is how long a partner keeps trying without receiving anything.
	partnerPatience = 5 * time.Minute
	confirmEvery    = time.Second
)

// Copy is one partner's night. Times count from the start of the load.
type Copy struct {
	Partner int    `json:"partner"`
	Table   uint8  `json:"table"` // from 0
	Format  string `json:"format"`
	Plain   bool   `json:"plain,omitempty"`
	Slow    bool   `json:"slow,omitempty"`

	Asked     Number `json:"asked_s"`
	Created   Number `json:"created_s"`
	FirstByte Number `json:"first_byte_s"`
	Done      Number `json:"done_s"`

	Floor      base.Timestamp `json:"-"` // the newest that its worker had seen acknowledged when it asked
	SnapshotTS base.Timestamp `json:"snapshot_ts,string"`
	Rows       int64          `json:"rows"`  // as announced
	Bytes      int64          `json:"bytes"` // likewise
	Received   *Digest        `json:"received,omitempty"`
	Unbroken   *Digest        `json:"unbroken,omitempty"`
	WireBytes  int64          `json:"wire_bytes"`
	Drops      int            `json:"drops"`

	Problem string `json:"problem,omitempty"` // empty if the copy is right
}

func (c *Copy) instant() instant {
	format, _ := base.ParseFormat(c.Format) // it was validated
	return instant{c.SnapshotTS, format}
}

// check compares a copy that was made without error with the replay.
func (c *Copy) check(t truth) error {
	want, rows := t.digests[c.instant()].Digest, t.digests[c.instant()].rows
	switch {
	case c.SnapshotTS < c.Floor:
		return fmt.Errorf("its instant %d is before %d, which was acknowledged before it asked", c.SnapshotTS, c.Floor)
	case c.Received != nil && *c.Received != want:
		return fmt.Errorf("it has %v, but the replay at %d has %v", c.Received, c.SnapshotTS, want)
	case c.Unbroken != nil && *c.Unbroken != want:
		return fmt.Errorf("its unbroken download has %v, but the replay at %d has %v", c.Unbroken, c.SnapshotTS, want)
	case c.Rows != rows || c.Bytes != want.Bytes:
		return fmt.Errorf("it was announced as %d rows and %d bytes, but the replay has %d and %d", c.Rows, c.Bytes, rows, want.Bytes)
	}
	return nil
}

// partner is one team that pulls the table, with its own API key and its own link.
type partner struct {
	Copy
	worker  *worker
	start   time.Duration // after nightStart
	rng     *mathrand.Rand
	link    *link
	client  *client.Client
	plain   plainClient
	keyName string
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
	c.Plain = i >= cfg.Count-cfg.Plain
	spread := rushSpread
	if cfg.Start == staggered || cfg.Start == mixed && i%2 == 1 {
		spread = cfg.Spread
	}
	return c, spread * time.Duration(i) / time.Duration(cfg.Count)
}

func (w *worker) newPartner(ctx context.Context, i int) (*partner, error) {
	meter := func(bytes int) { w.rec.received(delivery{WireBytes: int64(bytes)}) }
	p := &partner{
		worker: w, link: newLink(w.env.Cluster.DialContext, w.cfg.Partners.LinkMBps, meter), keyName: "bench-" + rand.Text()[:12],
		rng: mathrand.New(mathrand.NewPCG(^w.cfg.Ledger.Seed, uint64(i))),
	}
	p.Copy, p.start = planPartner(w.cfg.Partners, i)
	p.Table = uint8(i % len(w.tables))
	key, err := w.client.CreateKey(ctx, client.Key{Name: p.keyName, Role: "partner", Tables: []string{w.tables[p.Table].name}})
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

// run makes the partner's copy and records it.
func (p *partner) run(ctx context.Context) {
	if err := p.pull(ctx); err != nil {
		p.Problem = err.Error()
	}
	rec := p.worker.rec
	rec.update(func() { rec.Copies = append(rec.Copies, p.Copy) })
}

func (p *partner) pull(ctx context.Context) (err error) {
	cfg, rec := p.worker.cfg, p.worker.rec
	if err := wait.For(ctx, cfg.nightStart()+p.start-rec.now()); err != nil {
		return err
	}
	req := client.ExportRequest{Table: p.worker.tables[p.Table].name, Format: p.Format}
	if hold := cfg.Partners.Hold; hold > 0 {
		req.IdleSeconds = new((hold + partnerPatience).Seconds())
	}
	p.Floor, p.Asked = rec.newestAcked(), seconds(cfg.nightStart()+p.start)
	export, err := p.client.CreateExport(ctx, req)
	if err != nil {
		return fmt.Errorf("creating the export: %w", err)
	}
	defer func() { err = errors.Join(err, p.client.DeleteExport(ctx, export.ID)) }()
	p.Created, p.SnapshotTS, p.Rows, p.Bytes = seconds(rec.now()), export.SnapshotTS, export.Rows, export.Bytes

	if err := wait.For(ctx, cfg.Partners.Hold); err != nil {
		return err
	}
	if !cfg.Partners.NoDownload {
		err = p.download(ctx, export)
	}
	p.Done = seconds(rec.now())
	p.WireBytes, p.Drops = p.link.totals()
	if err != nil || !cfg.Partners.Compare {
		return err
	}
	p.link.dropAfter(nil)
	unbroken, err := p.plain.unbroken(ctx, export)
	p.Unbroken = &unbroken
	return err
}

func (p *partner) download(ctx context.Context, export client.Export) error {
	cfg, rec := p.worker.cfg.Partners, p.worker.rec
	wireBytes := float64(export.Bytes)
	if !p.Plain {
		wireBytes = float64(export.Rows) * float64(p.worker.tables[p.Table].Width) / ledgerRatio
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
	sink := base.WriterFunc(func(b []byte) (int, error) {
		if _, err := d.Write(b); err != nil {
			return 0, err
		}
		n, now := int64(len(b)), rec.now()
		rec.received(delivery{ExportBytes: n})
		done := stored.Add(n)
		if done == n {
			p.FirstByte = seconds(now)
		}
		if midway := p.worker.env.Midway; midway != nil && done-n < export.Bytes/2 && done >= export.Bytes/2 {
			midway(p.link.busiest(), done)
		}
		if p.Slow {
			return len(b), wait.For(ctx, began+time.Duration(float64(cfg.Slow)*float64(done)/float64(export.Bytes))-now)
		}
		return len(b), nil
	})

	var err error
	if p.Plain {
		err = p.plain.download(ctx, export, sink)
	} else {
		if !cfg.Compare { // what is confirmed may not be read again
			defer background(ctx, func(ctx context.Context) { p.confirm(ctx, export.ID, &stored) })()
		}
		options := client.DownloadOptions{Idle: partnerPatience}
		if cfg.BaseChanged > 0 {
			format, _ := base.ParseFormat(p.Format) // the configuration has been checked
			options.Base = earlierCopy(p.worker.tables[p.Table].Ledger, format, cfg.BaseChanged)
		}
		err = p.client.Download(ctx, export, sink, options)
	}
	p.Received = new(d.digest())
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
