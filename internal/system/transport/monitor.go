package transport

import (
	"errors"
	"time"
)

const (
	tickInterval = 100 * time.Millisecond
	activeTicks  = 30 // pings go on for this long after the last real traffic
	restTicks    = 5  // between those pings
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
//
// A link is pinged at every tick only while it is in use or an answer is overdue. Among many nodes most links
// are used about once a second, and such pings would be most of their packets.
type liveness struct {
	activeFor int // ticks
	silentFor int
	restedFor int  // since a ping last left while the link was not in use
	asked     bool // nothing has been heard since the last ping that had to be answered
}

// observation is what happened on a link during one tick.
type observation struct {
	pinged  bool // the peer is waiting for an answer
	inUse   bool // it carried real traffic, or calls are waiting
	heard   bool // bytes arrived
	reading bool // the reader is waiting for more, so that any silence is the peer's
}

func (v *liveness) tick(o observation) (ping, dead bool) {
	if o.heard {
		v.silentFor, v.asked = 0, false
	} else if v.activeFor > 0 && o.reading && (v.asked || o.inUse) {
		v.silentFor++
	}
	if o.inUse {
		v.activeFor = activeTicks
	} else if v.activeFor > 1 || !v.asked { // a link does not go idle while a ping is unanswered
		v.activeFor = max(0, v.activeFor-1)
	}
	v.restedFor++
	if o.pinged && !o.inUse { // the answer does what a ping would
		v.restedFor = 0
	}
	ping = v.activeFor > 0 && (o.inUse || v.asked || v.restedFor >= restTicks)
	if ping && !o.inUse {
		v.restedFor = 0
	}
	v.asked = ping && (!o.inUse || !o.heard) // any other ping may wait for a write that never comes
	return ping, v.silentFor >= silentTicks
}

// pings holds what a link's next ping will say.
type pings struct {
	due     bool          // the next write takes it along
	fresh   bool          // the last tick wanted it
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
		l.redialTicks--
		if l.redialTicks == 0 {
			l.t.markDown(l.target, errSlowRedial)
		}
		return
	}
	used := l.used.Swap(false)
	l.mu.Lock()
	ask, dead := l.liveness.tick(observation{
		pinged:  l.pings.echo != 0,
		inUse:   used || l.receiving.Load() || len(l.calls.pending) > 0,
		heard:   c.socket.heard.Swap(false),
		reading: c.socket.reading.Load(),
	})
	write := l.queue.size() > 0 && !l.departing // unhurried frames
	if ask || l.pings.echo != 0 {
		// On a link in use, the ping waits for up to one tick, so that it can leave with another write.
		write = write || !used || l.pings.due && l.pings.fresh
		l.pings.due, l.pings.ask = true, ask
	}
	l.pings.fresh = ask || l.pings.echo != 0
	l.spacing.tick()
	l.writeAndUnlock(write && !dead)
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
