// Package governor sets the pace of background work, which is exports and replica repair, beside live traffic.
//
// There is one pace, in cores' worth of work, and it is the lower of two limits. The CPU limit leaves most of the
// machine's idle time unused. The I/O limit rises slowly, and falls when a queue builds up at the node's link or disk.
// Sending passes a second I/O limit too, which only sending can raise. On a dedicated node, writing to the disk has a third.
// Background work asks for permission in slices of under a millisecond, and consumers that wait take fair turns.
// Repairs have a rate of their own besides. With no live traffic there is no limit. The reasons are in journal/one-pace.md.
package governor

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/system/threads"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// SendCost is about what sending a byte costs the machine, its network stack included.
	SendCost = 2 * time.Nanosecond

	// MaxWrite is the most that goes onto the network at once. Each write costs up to three system calls.
	MaxWrite = 128 << 10
	// One write is as large as the I/O limit allows in writeTime, since live
	// traffic may have to wait behind it. minWrite takes 0.3 ms at 200 Mbit/s.
	minWrite, writeTime = 8 << 10, 2 * time.Millisecond

	// Unused credit accumulates for up to burstTime, or up to one slice if that is more, so that a late timer costs no throughput.
	burstTime, minBurst = 2 * time.Millisecond, 200 * time.Microsecond

	// maxSamples bounds one signal's samples in a period.
	maxSamples = 1024
	probeEvery = 5 * time.Millisecond
	// liveFor is how long after the last live request the node still counts as having live traffic.
	liveFor = 2 * time.Second
)

// Config says what a governor has to protect.
type Config struct {
	// Dedicated says that the node exists for background work, so there is a pace only as [Governor.Share] says. Consumers always share its link fairly.
	Dedicated bool
	// Loopback says that the node is reached without a link, so the I/O limit need not start low.
	Loopback bool
	// Machine is nil for [ThisMachine].
	Machine Machine
}

// Governor paces one node's background work. It is safe for concurrent use.
type Governor struct {
	machine             Machine
	queue               queue
	link                queue // sending passes through this one as well
	disk                queue // and writing through this one
	partners            queue // and sending to partners through this one
	repairOut, repairIn *rate.Limiter
	standIn             *rate.Limiter
	streams             *streams // nil unless the node is dedicated
	samples             [signals]samples
	origin              time.Time
	freezes, stuckSyncs stoppages
	sawTraffic          atomic.Bool // in this period
	refused             atomic.Bool // a write was refused in this period
	limited             atomic.Bool
	fillsCores          atomic.Bool
	measureUntil        atomic.Pointer[time.Time]
	shared              atomic.Uint32 // a [Sharing]
	writeBytes          atomic.Int64
	report              atomic.Pointer[Report]
}

type samples struct {
	mu   sync.Mutex
	kept []time.Duration
	seen int
}

// Start runs a governor until ctx ends.
func Start(ctx context.Context, cfg Config) *Governor {
	g := &Governor{machine: cmp.Or[Machine](cfg.Machine, ThisMachine{}), origin: time.Now()}
	g.queue.init()
	g.link.init()
	g.disk.init()
	g.partners.init()
	g.repairOut, g.repairIn = rate.NewLimiter(repairRate, repairBurst), rate.NewLimiter(repairRate, repairBurst)
	g.standIn = rate.NewLimiter(repairRate, repairBurst)
	g.writeBytes.Store(MaxWrite)
	g.measureUntil.Store(new(time.Time))
	g.report.Store(&Report{Share: unlimited})
	if cfg.Dedicated {
		g.streams = &streams{consumers: map[Consumer]*consumerStreams{}}
		go g.disk.run(ctx, g.machine.NewAlarm())
	}
	if cfg.Loopback {
		go g.partners.run(ctx, g.machine.NewAlarm())
	}
	go g.queue.run(ctx, g.machine.NewAlarm())
	go g.link.run(ctx, g.machine.NewAlarm())
	go g.steer(ctx, newSteering(cfg.Loopback))
	go g.probe(ctx)
	return g
}

// Wait blocks until a consumer may do a piece of work. cost is about how much of a core's time that work takes.
func (g *Governor) Wait(ctx context.Context, consumer Consumer, cost time.Duration) error {
	if consumer == StandIn {
		return g.atLeast(ctx, g.standIn, int(cost/standInCost), cost)
	}
	return g.queue.wait(ctx, consumer, cost)
}

// Store is [Governor.Wait] for work that writes to the disk.
func (g *Governor) Store(ctx context.Context, consumer Consumer, cost time.Duration) error {
	if err := g.Wait(ctx, consumer, cost); err != nil {
		return err
	}
	return g.disk.wait(ctx, consumer, cost)
}

// Send divides a transfer of the given length into parts, and calls write for each part once the pace allows it.
func (g *Governor) Send(ctx context.Context, consumer Consumer, bytes int64, write func(from, to int64) error) error {
	if g.streams != nil && consumer != Everyone {
		leave, err := g.streams.enter(ctx, consumer)
		if err != nil {
			return err
		}
		defer leave()
	}
	for from := int64(0); from < bytes; {
		to := min(from+g.writeBytes.Load(), bytes)
		cost := time.Duration(to-from) * SendCost
		if consumer != Everyone && consumer != StandIn {
			if err := g.partners.wait(ctx, consumer, cost); err != nil {
				return err
			}
		}
		if err := g.Wait(ctx, consumer, cost); err != nil {
			return err
		}
		if consumer != StandIn {
			if err := g.link.wait(ctx, consumer, cost); err != nil {
				return err
			}
		}
		if err := write(from, to); err != nil {
			return err
		}
		from = to
	}
	return nil
}

// Limited reports whether there is live traffic to make way for.
func (g *Governor) Limited() bool { return g.limited.Load() }

// FillsCores reports whether a dedicated node is busy with background work, and has next to no idle cores.
func (g *Governor) FillsCores() bool { return g.fillsCores.Load() }

// SharesCores reports whether there is live traffic that may run on the node's cores.
func (g *Governor) SharesCores() bool {
	return g.Limited() && (g.streams == nil || g.Shared()&SharesCores != 0)
}

// Observe records one latency.
func (g *Governor) Observe(signal Signal, latency time.Duration) {
	switch signal {
	case Read:
		g.NoteTraffic()
	case Sync:
		g.stuckSyncs.note(time.Since(g.origin), latency)
	default:
	}
	s := &g.samples[signal]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen++
	if len(s.kept) < maxSamples {
		s.kept = append(s.kept, latency)
	} else if i := rand.IntN(s.seen); i < maxSamples {
		s.kept[i] = latency
	}
}

// NoteTraffic tells the governor that the node is working for live requests, even if other nodes received them.
func (g *Governor) NoteTraffic() {
	if !g.sawTraffic.Load() {
		g.sawTraffic.Store(true)
	}
}

// KeepMeasuring has the node's stalls measured for a while, as under live traffic, but holds no work back.
func (g *Governor) KeepMeasuring() { g.measureUntil.Store(new(time.Now().Add(liveFor))) }

// Refused says that a write was turned away because its leader cannot keep up.
func (g *Governor) Refused() {
	g.NoteTraffic()
	g.refused.Store(true)
}

// Report returns the latest figures.
func (g *Governor) Report() Report {
	report, now := *g.report.Load(), time.Since(g.origin)
	report.Stall, report.Sync = max(report.Stall, g.freezes.meanWait(now)), max(report.Sync, g.stuckSyncs.meanWait(now))
	return report
}

func (s *samples) take(reuse []time.Duration) []time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.kept
	s.kept, s.seen = reuse[:0], 0
	return taken
}

func (g *Governor) steer(ctx context.Context, steering *steering) {
	var reporter reporter
	var meter idleMeter
	var demand demandMeter
	var theft theftMeter
	var taken [signals][]time.Duration
	var lastTraffic time.Time
	var givingWay bool
	var diskReads int64
	repairs, standIns := repairLimit{rate: repairRate}, repairLimit{rate: repairRate}
	for last, serial := time.Now(), 0; wait.For(ctx, period) == nil; serial++ {
		now := time.Now()
		if g.sawTraffic.Swap(false) {
			lastTraffic = now
		}
		o := observation{
			live: now.Sub(lastTraffic) < liveFor, refusing: g.refused.Swap(false),
			used: float64(g.queue.account()) / float64(now.Sub(last)), sent: float64(g.link.account()) / float64(now.Sub(last)),
		}
		for i := range taken {
			taken[i] = g.samples[i].take(taken[i])
		}
		o.latency = periodLatencies(taken)
		if g.streams != nil {
			before := diskReads
			diskReads = g.machine.DiskReads()
			o.stored, o.readsDisk = float64(g.disk.account())/float64(now.Sub(last)), diskReads-before > lightReadBytes
			g.fillsCores.Store(demand.note(o.used, g.machine))
			o.narrow(g.Shared())
			if givingWay == o.ownCores {
				givingWay = !o.ownCores
				g.machine.GiveWay(givingWay)
			}
		}
		if !o.live {
			meter = idleMeter{}
		} else if serial%cpuPeriods == 0 {
			o.idle, o.idleKnown = meter.read(g.machine)
			o.cores = float64(threads.Cores())
		}
		pace := steering.step(o)
		g.queue.setShare(pace, burstAt(pace))
		sendPace := steering.sendPace(pace)
		g.link.setShare(sendPace, burstAt(sendPace))
		storePace := steering.storePace()
		g.disk.setShare(storePace, burstAt(storePace))
		linkQueues := o.live && steering.io.slowed(Peer, o)
		partnerPace := steering.partnerPace(o)
		g.partners.account()
		g.partners.setShare(partnerPace, burstAt(partnerPace))
		limit := repairs.note(linkQueues)
		g.repairOut.SetLimit(limit)
		g.repairIn.SetLimit(limit)
		g.standIn.SetLimit(standIns.note(linkQueues || o.refusing))
		g.limited.Store(o.live)
		g.writeBytes.Store(MaxWrite)
		if pace != unlimited {
			g.writeBytes.Store(int64(math.Min(max(min(steering.io.limit, steering.link.limit)*float64(writeTime/SendCost), minWrite), MaxWrite)))
		}
		if report, ready := reporter.add(taken, o.used); ready {
			steering.explain(&report, pace)
			report.Stolen = theft.read(g.machine.CPU())
			g.report.Store(&report)
		}
		last = now
	}
}

func burstAt(pace float64) time.Duration {
	return max(minBurst, time.Duration(pace*float64(burstTime)))
}

// probe measures how long a request waits before its handler starts, which no handler can time. Go's own
// figure for scheduling latency misses that wait, because it counts only from when the network is polled.
func (g *Governor) probe(ctx context.Context) {
	alarm := g.machine.NewAlarm()
	defer alarm.Close()
	for ctx.Err() == nil {
		if !g.Limited() && time.Now().After(*g.measureUntil.Load()) {
			_ = wait.For(ctx, period) // the loop looks at ctx
			continue
		}
		pause := probeEvery/2 + rand.N(probeEvery)
		began := time.Now()
		alarm.Sleep(pause)
		g.freezes.note(time.Since(g.origin), time.Since(began)-pause)
		// Requests would have kept coming during a stall, and each would have waited for the rest of it.
		for late := min(max(time.Since(began)-pause, 1), period); late > 0; late -= probeEvery {
			g.Observe(Wake, late)
		}
	}
}
