package client

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A download opens a connection for each flightBytes that are in flight on its link. Classic TCP keeps that much in flight
	// even if 2% of the packets are lost. So while loss holds the connections back they multiply, and once the link is full they do not.
	flightBytes = 12 << 10
	// assumedRate is a link's bytes a second until they have been measured. It saves a far partner several round trips of growing.
	assumedRate = 10e6 / 8
	// The rate is sampled over some round trips. The estimate is the best sample, which loses a part of its worth with each later one.
	leastSampleTime, sampleRoundTrips = 100 * time.Millisecond, 3
	sampleDecay                       = 0.9

	// A link is fast if it brings zstd frames sooner than the machine's cores could make them, or than one core can hash their text.
	framesPerCore, mostFrames = 60e6, 250e6 // bytes a second
	// Until a link has been busy for leastBusyTime or has brought leastMeasured bytes, it is taken to be fast if it is within a data centre.
	leastBusyTime, localRoundTrip = 50 * time.Millisecond, 2 * time.Millisecond
	leastMeasured                 = 128 << 10
	// busyMemory is about how much of its busy time a link is judged by.
	busyMemory = 2 * time.Second
)

// link is what one download has learned about the network between it and the cluster.
type link struct {
	received atomic.Int64

	mu        sync.Mutex
	bodies    int // that are being read; the link is busy while there are any
	counted   time.Time
	busyTime  time.Duration
	forgotten int64 // the bytes received that busyTime does not cover
}

// connectionsFor returns how many connections a link needs at a rate in bytes a second.
func connectionsFor(rate float64, roundTrip time.Duration) int {
	return int(rate * roundTrip.Seconds() / flightBytes)
}

// linkTime returns how long one of a full link's connections takes over some bytes.
func (d *download) linkTime(bytes int64) time.Duration {
	return d.client.nodes.leastRoundTrip() * time.Duration(bytes) / flightBytes
}

// fitToLink keeps the window told of the connections that the link needs.
func (d *download) fitToLink(ctx context.Context) {
	nodes, rate := d.client.nodes, assumedRate
	if d.limiter != nil {
		rate = min(rate, float64(d.limiter.Limit()))
	}
	var measure sync.Once
	for since, had := time.Now(), int64(0); wait.For(ctx, leastSampleTime) == nil; {
		roundTrip, has := nodes.leastRoundTrip(), d.link.received.Load()
		if roundTrip == 0 && has > 0 { // every node was named by the caller, so none has been probed
			measure.Do(func() { go nodes.healthy(nodes.pick(nil, nil)) })
		}
		if took := time.Since(since); has == 0 {
			since = time.Now()
		} else if took >= sampleRoundTrips*roundTrip {
			rate, since, had = max(float64(has-had)/took.Seconds(), sampleDecay*rate), time.Now(), has
		}
		d.window.need(max(connectionsFor(rate, roundTrip), d.comparisonsFor(rate, roundTrip)))
	}
}

// addBodies counts an answer that begins, or with -1 one that ends.
func (l *link) addBodies(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.bodies > 0 {
		l.busyTime += now.Sub(l.counted)
	}
	l.bodies, l.counted = l.bodies+n, now
	if l.busyTime > busyMemory {
		l.busyTime, l.forgotten = l.busyTime/2, (l.forgotten+l.received.Load())/2
	}
}

// rate returns the link's bytes a second. It counts only the time in which answers were arriving, so that rendering and a slow writer do not count against it.
func (l *link) rate(roundTrip time.Duration) float64 {
	l.addBodies(0)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.busyTime >= leastBusyTime, l.busyTime > 0 && l.received.Load() >= leastMeasured:
		return float64(l.received.Load()-l.forgotten) / l.busyTime.Seconds()
	case 0 < roundTrip && roundTrip < localRoundTrip:
		return math.Inf(1)
	}
	return assumedRate
}

func (l *link) isFast(roundTrip time.Duration) bool {
	return l.rate(roundTrip) > min(framesPerCore*float64(runtime.GOMAXPROCS(0)), mostFrames)
}

// linkRate returns how many bytes a second whole pieces could come at.
func (d *download) linkRate() float64 {
	rate := d.link.rate(d.client.nodes.leastRoundTrip())
	if d.limiter != nil {
		return min(rate, float64(d.limiter.Limit()))
	}
	return rate
}
