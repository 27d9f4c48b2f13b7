package control

import (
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

// patience follows how long the meta leader takes to answer. With a fixed limit, a node would drop every answer of
// a leader that is only slow, and refuse all calls. Only answers raise it, so a leader that says nothing gets no more time.
type patience struct {
	slowest atomic.Int64 // a duration, which fades with each quicker answer
}

// answered takes in the time of an answer, even one that came too late for its caller.
func (p *patience) answered(took time.Duration) {
	old := p.slowest.Load()
	p.slowest.Store(max(int64(took), old-old/8))
}

func (p *patience) limit() time.Duration {
	return min(max(2*time.Duration(p.slowest.Load()), leastPatience), mostPatience)
}
