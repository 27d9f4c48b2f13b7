package governor

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/wait"
)

// Latency says nothing of a link until it is full, and by the time that shows, its queue is long.
// So the link is measured, with a few short bursts, and sending stays below what it can carry.

// Echo times sending so many bytes to one peer, up to its answer.
type Echo func(ctx context.Context, bytes int) (time.Duration, error)

const (
	// A link that carries the longest burst within slowBurst is faster than a gigabit, and gets no limit.
	shortestBurst = 16 << 10
	LongestBurst  = 512 << 10 // the most that an [Echo] is asked to send
	slowBurst     = 3 * time.Millisecond
	// A burst may be slow by chance, or while TCP's window opens, so it is repeated. Live requests
	// queue behind it meanwhile, so not for longer than slowTries.
	mostTries    = 4
	slowTries    = 20 * time.Millisecond
	probeTimeout = 500 * time.Millisecond

	// Noise only ever makes a link look slower, so the best of the last few measures counts.
	linkMeasures                   = 5
	firstMeasureGap, maxMeasureGap = time.Second, 16 * time.Second
	linkShare                      = 0.7
	// leastWriteBytes take a third of a millisecond at 200 Mbit/s.
	leastWriteBytes = 8 << 10
)

// link keeps sending below the speed of this node's network.
type link struct {
	queue    queue
	wanted   chan struct{} // something is being sent beside live traffic
	measured atomic.Bool   // or found impossible to measure
	open     atomic.Bool   // it has been measured, and is not being measured now
	speed    atomic.Uint64 // the bits of a float64: bytes a second, or infinity
	changed  func()
}

func (l *link) init(changed func()) {
	l.queue.init()
	l.wanted, l.changed = make(chan struct{}, 1), changed
	l.speed.Store(math.Float64bits(math.Inf(1)))
}

func (l *link) bytesPerSecond() float64 { return math.Float64frombits(l.speed.Load()) }

// limit sets the rate of sending. share is what the steering allows it, and margin how long it may hold up a request.
func (l *link) limit(share float64, margin time.Duration) {
	ceiling := linkShare * l.bytesPerSecond() * SendCost.Seconds()
	switch {
	case share != unlimited && !l.open.Load():
		l.queue.setShare(leastWire, 0)
	case share == unlimited || math.IsInf(ceiling, 1):
		l.queue.setShare(unlimited, 0)
	default:
		l.queue.setShare(min(share, ceiling), time.Duration(ceiling*float64(margin)))
	}
}

// run measures the link now and then, while it is in use. pick returns nil if there is no peer.
func (l *link) run(ctx context.Context, pick func() Echo) {
	setOpen := func(open bool) {
		l.open.Store(open)
		l.changed()
	}
	var speeds []float64
	for gap := firstMeasureGap; ; gap = min(2*gap, maxMeasureGap) {
		select {
		case <-ctx.Done():
			return
		case <-l.wanted:
		}
		if echo := pick(); echo != nil {
			setOpen(false)
			if speed, err := measure(ctx, echo); err == nil {
				speeds = append(speeds[max(0, len(speeds)+1-linkMeasures):], speed)
				l.speed.Store(math.Float64bits(slices.Max(speeds)))
			}
		}
		l.measured.Store(true)
		setOpen(true)
		_ = wait.For(ctx, gap) // the select sees it end
	}
}

// measure sends ever longer bursts until one is slow, and returns the bytes a second that it showed, or infinity.
func measure(ctx context.Context, echo Echo) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	roundTrip := probeTimeout
	for range mostTries {
		took, err := echo(ctx, 0)
		if err != nil {
			return 0, err
		}
		roundTrip = min(roundTrip, took)
	}
	slow := roundTrip + max(slowBurst, roundTrip)
	for bytes := shortestBurst; bytes <= LongestBurst; bytes *= 2 {
		took, err := timeBurst(ctx, echo, bytes, slow)
		if err != nil {
			return 0, err
		}
		if took > slow {
			// A wire is idle for the whole round trip, and a shaper saves that time up. This is between the two.
			return float64(bytes) / (took - roundTrip/2).Seconds(), nil
		}
	}
	return math.Inf(1), nil
}

// timeBurst returns the time of the first try that is not slow, or else of the best.
// That leaves out the first, which may have spent what a shaper had saved up.
func timeBurst(ctx context.Context, echo Echo, bytes int, slow time.Duration) (time.Duration, error) {
	first, err := echo(ctx, bytes)
	if err != nil || first <= slow {
		return first, err
	}
	best, spent := probeTimeout, time.Duration(0)
	for try := 1; try < mostTries && best > slow && spent+first < slowTries || try == 1; try++ {
		took, err := echo(ctx, bytes)
		if err != nil {
			return 0, err
		}
		best, spent = min(best, took), spent+took
	}
	return best, nil
}
