// Package governor gives exports and replica repair whatever room live traffic leaves on a node.
//
// CPU, disk and network all show up as the latency of live requests, so it watches that, compares it with
// its level when no background work runs, and moves one rate up or down. Background work asks for leave
// in slices of under a millisecond. A slow disk or link fills before latency can warn of it, so each has a limit of its own.
package governor

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/ration"
	"github.com/quarrytide/tidemark/internal/recent"
	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	// maxSamples bounds one signal's samples in a period.
	maxSamples = 1024
	probeEvery = time.Millisecond
	// liveFor is how long after the last live request the node still counts as having live traffic.
	liveFor       = 2 * time.Second
	reportPeriods = 20

	// SendCost is about what sending a byte costs a core.
	SendCost = time.Nanosecond
)

// Governor is safe for concurrent use.
type Governor struct {
	queue   queue
	link    link
	disk    disk
	samples [signals]samples
	stirred atomic.Bool // there has been live traffic in this period
	refused atomic.Bool // and some of it was turned away
	live    atomic.Bool
	terms   atomic.Pointer[terms]
	report  atomic.Pointer[Report]
}

// terms are what the steering has decided for a period.
type terms struct {
	share            float64
	wirePrice        float64
	margin           time.Duration
	delicate, narrow bool
	peers            bool
}

// noTerms hold while there is no live traffic.
var noTerms = terms{share: unlimited, wirePrice: 1}

// guardsLink reports whether there is live traffic, and a peer to show when the link is full.
func (t terms) guardsLink() bool { return t.share != unlimited && t.peers }

// Report describes the last two seconds.
type Report struct {
	// ReadP99 is the tail of a point read as the node can see it: waking up, and then the handler.
	ReadP99     time.Duration
	BaselineP99 time.Duration // the same, when no background work last ran
	Share       float64       // of one core, that background work may use; negative for no limit
	Used        float64
	Crowded     bool // live traffic leaves next to nothing
}

type samples struct {
	mu   sync.Mutex
	kept []time.Duration
	seen int
}

// Start runs a governor until ctx ends. clock is one that all nodes share.
// pickEcho returns a way to time round trips to some peer.
func Start(ctx context.Context, clock func() time.Duration, pickEcho func() Echo, d *ration.Disk) *Governor {
	g := &Governor{disk: disk{Disk: d}}
	g.queue.init()
	g.disk.queue.init()
	g.link.init()
	g.terms.Store(&noTerms)
	g.report.Store(&Report{Share: unlimited})
	go g.queue.run(ctx)
	go g.disk.queue.run(ctx)
	go g.link.queue.run(ctx)
	go g.link.run(ctx, pickEcho)
	go g.steer(ctx, clock)
	go g.probe(ctx)
	return g
}

// Wait returns when a party may do work that takes about so much of a core's time.
func (g *Governor) Wait(ctx context.Context, party Party, cost time.Duration) error {
	return g.queue.wait(ctx, party, cost)
}

// WaitToSend is Wait for putting bytes on the network. That may be all that is scarce.
func (g *Governor) WaitToSend(ctx context.Context, party Party, bytes int64) error {
	cost := time.Duration(bytes) * SendCost
	if err := g.queue.wait(ctx, party, time.Duration(float64(cost)*g.terms.Load().wirePrice)); err != nil {
		return err
	}
	return g.link.queue.pass(ctx, party, cost)
}

// Delicate reports whether live requests are so quick that they would notice one slice of work ahead of them.
func (g *Governor) Delicate() bool { return g.terms.Load().delicate }

// Observe records one latency.
func (g *Governor) Observe(signal Signal, latency time.Duration) {
	if signal == Read || signal == Commit {
		g.Stir()
	}
	s := &g.samples[signal]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seen++; len(s.kept) < maxSamples {
		s.kept = append(s.kept, latency)
	} else if i := rand.IntN(s.seen); i < maxSamples {
		s.kept[i] = latency
	}
}

// Stir says that the node is working for live requests, if only those that other nodes took.
func (g *Governor) Stir() {
	if !g.stirred.Load() {
		g.stirred.Store(true)
	}
}

// Refused says that a write was turned away because its leader cannot keep up.
func (g *Governor) Refused() { g.refused.Store(true) }

// Report returns the latest figures.
func (g *Governor) Report() Report { return *g.report.Load() }

func (s *samples) take(reuse []time.Duration) []time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.kept
	s.kept, s.seen = reuse[:0], 0
	return taken
}

func (g *Governor) steer(ctx context.Context, clock func() time.Duration) {
	var steering steering
	var reporter reporter
	var taken [signals][]time.Duration
	var lastLive time.Time
	for last := time.Now(); ctx.Err() == nil; {
		at := max(clock(), 0)
		serial := (at + period/2) / period // rounded, since the clock is adjusted at every heartbeat
		time.Sleep((serial+1)*period - at)
		now := time.Now()
		if g.stirred.Swap(false) {
			lastLive = now
		}
		used, throttled := g.queue.account()
		o := observation{
			serial: int64(serial), live: now.Sub(lastLive) < liveFor, refusing: g.refused.Swap(false),
			used: float64(used) / float64(now.Sub(last)), throttled: throttled,
		}
		for i := range taken {
			taken[i] = g.samples[i].take(taken[i])
			o.latency[i] = recent.Quantile(taken[i], quantiles[i])
		}
		g.disk.NoteLate(recent.Quantile(taken[Wake], 1))
		share := steering.step(o)
		t := terms{
			share: share, wirePrice: steering.wirePrice(), margin: steering.margin(),
			delicate: o.live && steering.delicate(), narrow: steering.narrow(), peers: steering.base[Peer] > 0,
		}
		g.terms.Store(&t)
		g.queue.setShare(share, t.margin)
		g.disk.limit(share, t.margin)
		g.link.begin(t)
		g.live.Store(o.live)
		if report, ready := reporter.add(taken, o.used, steering.idle >= reportPeriods); ready {
			report.Share, report.Crowded = share, steering.crowded()
			g.report.Store(&report)
		}
		last = now
	}
}

// probe measures the wait that a request has before any handler could start a stopwatch.
// Go's own figure for scheduling latency misses it: that counts only from when the network is polled.
func (g *Governor) probe(ctx context.Context) {
	alarm, _ := wait.NewAlarm() // a late alarm is better than none
	defer alarm.Close()
	for ctx.Err() == nil {
		if !g.live.Load() {
			time.Sleep(period)
			continue
		}
		pause := probeEvery/2 + rand.N(probeEvery)
		began := time.Now()
		alarm.Sleep(pause)
		// Requests would have kept coming during a stall, and each would have waited for the rest of it.
		late := min(max(time.Since(began)-pause, 1), period)
		g.link.late.Store(max(g.link.late.Load(), int64(late)))
		for ; late > 0; late -= probeEvery {
			g.Observe(Wake, late)
		}
	}
}

// reporter gathers periods into reports.
type reporter struct {
	wakes, reads []time.Duration
	used         float64
	periods      int
	baselines    []time.Duration // of the last quiet reports
}

// add is told if no background work at all has run for as long as a report covers.
func (r *reporter) add(taken [signals][]time.Duration, used float64, quiet bool) (report Report, ready bool) {
	r.wakes, r.reads = append(r.wakes, taken[Wake]...), append(r.reads, taken[Read]...)
	r.used += used / reportPeriods
	if r.periods++; r.periods < reportPeriods {
		return report, false
	}
	if report.Used = r.used; len(r.reads) > 0 {
		report.ReadP99 = recent.Quantile(r.wakes, 0.99) + recent.Quantile(r.reads, 0.99)
		if quiet {
			r.baselines = recent.Add(r.baselines, baselinePeriods/reportPeriods, report.ReadP99)
		}
	}
	report.BaselineP99 = recent.Quantile(r.baselines, 0.5)
	r.wakes, r.reads, r.used, r.periods = r.wakes[:0], r.reads[:0], 0, 0
	return report, true
}
