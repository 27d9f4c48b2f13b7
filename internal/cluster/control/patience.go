package control

import (
	"sync"
	"sync/atomic"
	"time"
)

// The limits on one try at a request that the meta leader answers from memory.
const (
	// leastPatience is short, so that a node soon looks beyond a leader that has hung.
	leastPatience = 500 * time.Millisecond
	// mostPatience leaves a node time for another heartbeat before it counts as down.
	mostPatience = downAfter * 3 / 4
)

// logPatience is the limit on a try that waits for the meta group's log, while its leader goes on answering other requests.
// Another try would only queue behind the same disks, so with a shorter limit than those need, no answer would ever be heard.
// It allows for a sync that is under way and then its own, each of which may take 5 s before its disk counts as stopped.
const logPatience = 10 * time.Second

// patience follows how long the meta leader takes to answer. With a fixed limit, a node would drop every answer of
// a leader that is only slow, and refuse all calls. Only answers raise it, so a leader that says nothing gets no more time.
type patience struct {
	slowest atomic.Int64 // a duration, which fades with each quicker answer
	answers atomic.Uint64
}

// answered takes in the time of an answer, even one that came too late for its caller.
func (p *patience) answered(took time.Duration) {
	p.answers.Add(1)
	old := p.slowest.Load()
	p.slowest.Store(max(int64(took), old-old/8))
}

func (p *patience) limit() time.Duration {
	return min(max(2*time.Duration(p.slowest.Load()), leastPatience), mostPatience)
}

// deadline is a timer that may be granted another period each time that it runs out.
type deadline struct {
	mu    sync.Mutex
	timer *time.Timer
	ended bool
}

func newDeadline(period time.Duration, expire func(), extend func() bool) *deadline {
	d := new(deadline)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer = time.AfterFunc(period, func() {
		d.mu.Lock()
		extended := !d.ended && extend()
		if extended {
			d.timer.Reset(period)
		}
		d.mu.Unlock()
		if !extended && d.stop() {
			expire()
		}
	})
	return d
}

// stop reports whether it has kept the deadline from expiring.
func (d *deadline) stop() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	first := !d.ended
	d.ended = true
	d.timer.Stop()
	return first
}
