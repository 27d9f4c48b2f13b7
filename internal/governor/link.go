package governor

import (
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/wait"
)

// Echo times a round trip to a peer, by the way that exports take.
type Echo func(context.Context) (time.Duration, error)

const (
	echoPause   = 5 * time.Millisecond
	echoTimeout = 500 * time.Millisecond
	// The speed rises only while this much of it is used, so it is never far above what has been tried.
	pressedUse = 0.85
	// What has been found out is forgotten after so many periods with nothing sent beside live traffic.
	linkMemory = 600
	// narrowBytes take a third of a millisecond at 200 Mbit/s.
	narrowBytes = 8 << 10
	mostTrickle = 64 << 10
)

// link keeps sending below what the node's network can carry.
//
// Latency says nothing of a link until it is full, and after one period too much its queue is long.
// So sending speeds up smoothly, and only while echoes to peers, a hundred or so a second, come back promptly.
type link struct {
	queue queue
	climb chan struct{}
	late  atomic.Int64 // the longest wait for the CPU since the last echo left

	mu      sync.Mutex
	ramp    ramp
	terms   terms
	pressed bool
	unused  int // periods
}

func (l *link) init() {
	l.queue.init()
	l.climb, l.ramp, l.terms = make(chan struct{}, 1), newRamp(), noTerms
}

// begin starts a period.
func (l *link) begin(t terms) {
	used, _ := l.queue.account()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unused++; used > 0 && l.terms.guardsLink() {
		l.unused = 0
	} else if l.unused == linkMemory {
		l.ramp = newRamp()
	}
	l.pressed = l.terms.guardsLink() && float64(used/SendCost) >= pressedUse*l.ramp.Speed()*period.Seconds()
	if l.terms = t; l.wanting() {
		wait.Signal(l.climb)
	}
	l.limit()
}

// The next four are called with mu held.

// wanting reports whether the speed is all that holds sending back.
func (l *link) wanting() bool { return l.pressed && l.share() == l.speedShare() }

func (l *link) speedShare() float64 { return l.ramp.Speed() * SendCost.Seconds() }

// share returns the cores' worth of sending that is let through, or a negative number.
func (l *link) share() float64 {
	share := l.terms.share / l.terms.wirePrice
	if l.terms.guardsLink() {
		return min(share, l.speedShare())
	}
	return share
}

func (l *link) limit() {
	if !l.terms.guardsLink() {
		l.queue.setShare(unlimited, 0)
		return
	}
	l.queue.setShare(l.share(), time.Duration(l.ramp.Speed()*l.terms.margin.Seconds())*SendCost)
}

// run sends echoes whenever more speed is wanted.
func (l *link) run(ctx context.Context, pick func() Echo) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.climb:
			// Two peers, so that one's trouble is not taken for this link's.
			_ = wait.For(ctx, l.speedUp(ctx, [...]Echo{pick(), pick()})) // the select sees it end
		}
	}
}

// speedUp goes on until sending is fast enough, or the link is full. It returns how long to leave it at that.
func (l *link) speedUp(ctx context.Context, echoes [2]Echo) (hold time.Duration) {
	for i, last := 0, time.Now(); ; i++ {
		inTime, cancel := context.WithTimeout(ctx, echoTimeout)
		l.late.Store(0)
		took, err := echoes[i%len(echoes)](inTime)
		if cancel(); err != nil {
			return period
		}
		now := time.Now()
		if hold, more := l.note(echo{took, time.Duration(l.late.Load()), min(now.Sub(last), period)}); !more {
			return hold
		}
		last = now
		time.Sleep(echoPause)
	}
}

func (l *link) note(e echo) (hold time.Duration, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	hold = l.ramp.note(e, l.terms.margin)
	l.limit()
	return hold, hold == 0 && l.wanting()
}

// Share returns the cores' worth of work that WaitToSend lets through, or a negative number if there is no limit.
func (g *Governor) Share() float64 {
	g.link.mu.Lock()
	defer g.link.mu.Unlock()
	return g.link.share()
}

// WriteBytes returns how much may go onto the network at once without live requests noticing it ahead of them.
func (g *Governor) WriteBytes() int {
	l := &g.link
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.terms.narrow:
		return narrowBytes
	case l.terms.guardsLink() && l.speedShare() < leastSend:
		return max(int(l.ramp.Speed()*l.terms.margin.Seconds()), narrowBytes)
	case l.terms.guardsLink():
		return int(min(max(l.ramp.Capacity()*l.terms.margin.Seconds(), narrowBytes), math.MaxInt32))
	}
	return math.MaxInt32
}

// Trickle writes a long answer that is no export, such as a list, no faster than the link has room for.
func (g *Governor) Trickle(ctx context.Context, party Party, to io.Writer, p []byte) error {
	for len(p) > narrowBytes {
		n := min(len(p), g.WriteBytes(), mostTrickle)
		if err := g.link.queue.pass(ctx, party, time.Duration(n)*SendCost); err != nil {
			return err
		}
		if _, err := to.Write(p[:n]); err != nil {
			return err
		}
		p = p[n:]
	}
	_, err := to.Write(p)
	return err
}
