package transport

import (
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	tickInterval = 100 * time.Millisecond
	activeTicks  = 30 // pings go on for this long after the last real traffic
	silentTicks  = 10 // a peer that is pinged and says nothing for this long is given up
	redialTicks  = 3  // frames wait this long for a broken connection to be made again
)

var (
	errSilent     = errors.New("the peer has been silent for a second")
	errSlowRedial = errors.New("the connection broke, and the peer does not answer a new one")
)

// monitor is the one goroutine that pings, gives up silent peers and adjusts the spacing of writes.
func (t *Transport) monitor() {
	var links []*link
	var writes uint64
	last := t.now()
	for t.sleep(tickInterval, nil) {
		now, total := t.now(), t.counters.sharedWrites.Load()
		load := float64(total-writes) / (now - last).Seconds() / t.writeBudget
		t.writeGap.Store(int64(nextWriteGap(time.Duration(t.writeGap.Load()), load)))
		last, writes = now, total

		links = t.appendLinks(links[:0])
		for _, l := range links {
			l.tick()
		}
		clear(links)
	}
}

// liveness decides when to ping a peer and when to give it up.
//
// It counts ticks rather than time, so that a stall of this process counts as one tick at most.
// Any byte is a sign of life, because a ping can wait long behind a large frame; the end that
// receives such a frame pings meanwhile, for the sender to hear. A cut in one direction is noticed
// by the end that hears nothing, which then hangs up.
type liveness struct {
	activeFor int // ticks
	silentFor int
}

// observation is what happened on a link during one tick.
type observation struct {
	inUse   bool // it carried real traffic, or calls are waiting
	heard   bool // bytes arrived
	reading bool // the reader is waiting for more, so that any silence is the peer's
}

func (v *liveness) tick(o observation) (ping, dead bool) {
	if o.heard {
		v.silentFor = 0
	} else if v.activeFor > 0 && o.reading {
		v.silentFor++
	}
	if o.inUse {
		v.activeFor = activeTicks
	} else if v.activeFor > 1 || v.silentFor == 0 { // a link does not go idle while a ping is unanswered
		v.activeFor = max(0, v.activeFor-1)
	}
	return v.activeFor > 0, v.silentFor >= silentTicks
}

// pings holds what a link's next ping will say.
type pings struct {
	due     bool          // the next write takes it along
	ask     bool          // it wants an answer
	echo    time.Duration // the peer's latest stamp, if not answered yet
	arrived time.Duration // when that came
}

func (p *pings) take(now time.Duration) ping {
	var out ping
	if p.ask {
		out.stamp = now
	}
	if p.echo != 0 {
		out.echo, out.held = p.echo, now-p.arrived
	}
	*p = pings{}
	return out
}

func (l *link) tick() {
	c := l.conn.Load()
	if c == nil {
		if l.redialTicks--; l.redialTicks == 0 {
			l.t.markDown(l.target, errSlowRedial)
		}
		return
	}
	used := l.used.Swap(false)
	l.mu.Lock()
	ask, dead := l.liveness.tick(observation{
		inUse:   used || l.receiving.Load() || len(l.calls.pending) > 0,
		heard:   c.socket.heard.Swap(false),
		reading: c.socket.reading.Load(),
	})
	if ask || l.pings.echo != 0 {
		// On a link in use, the ping waits for up to one tick, so that it can leave with another write.
		if l.pings.due || !used {
			wait.Signal(l.wake)
		}
		l.pings.due, l.pings.ask = true, ask
	}
	if l.spacing.tick(); l.queue.size() > 0 && !l.departing { // unhurried frames
		wait.Signal(l.wake)
	}
	l.mu.Unlock()
	if dead {
		l.close(errSilent)
	} else if l.open && !ask {
		l.t.forgetIfUnused(l)
	}
}

func (l *link) onPing(p ping) {
	now := l.t.now()
	if p.stamp != 0 {
		l.mu.Lock()
		l.pings.echo, l.pings.arrived = p.stamp, now
		l.mu.Unlock()
	}
	if f := l.t.onRoundTrip.Load(); f != nil && p.echo != 0 && l.addr != l.t.addr {
		(*f)(l.addr, max(0, now-p.echo-p.held))
	}
}
