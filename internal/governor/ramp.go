package governor

import (
	"time"

	"github.com/quarrytide/tidemark/internal/ration"
	"github.com/quarrytide/tidemark/internal/recent"
)

const (
	firstSpeed = 6e6 // bytes a second: half of 100 Mbit/s
	// speedGrowth is in a second. A full link's queue is then 2 ms long after a tenth of a second.
	speedGrowth = 1.5
	longestHold = 128 * time.Second

	// A full link delays every echo, and noise only some. The noisier the node, the wider its margin, and the longer they must last.
	slowEchoes, slowMargins = 5, 50
	// An echo is slow if it takes a margin longer than most of the last ones did.
	leastEchoes, usualEchoes, usualQuantile = 8, 128, 0.8
	// On its way an echo waits for the CPU this many times, which is not the link's fault.
	lateWaits = 2
)

// ramp finds how fast a node may send before its link queues. It has no clock: it is told of each echo.
type ramp struct {
	ration.Ceiling
	usual   []time.Duration
	slow    []time.Duration // echoes in a row
	slowFor time.Duration
}

func newRamp() ramp {
	return ramp{Ceiling: ration.NewCeiling(firstSpeed, ration.Holds{3 * time.Second, 24 * time.Second, longestHold})}
}

// echo is one round trip to a peer.
type echo struct {
	took  time.Duration
	late  time.Duration // the longest that this node kept a goroutine waiting meanwhile
	since time.Duration // the last one ended
}

// note takes an echo, and the least delay that matters. If the link is full, it returns how long to stay at the new speed.
func (r *ramp) note(e echo, margin time.Duration) (hold time.Duration) {
	usual := recent.Quantile(r.usual, usualQuantile)
	learning := len(r.usual) < leastEchoes
	if learning || e.took-lateWaits*e.late <= usual+margin {
		// A streak that has ended was noise, and so part of what is usual.
		r.usual, r.slow, r.slowFor = recent.Add(r.usual, usualEchoes, append(r.slow, e.took)...), nil, 0
		if !learning {
			r.Grow(speedGrowth, e.since)
		}
		return 0
	}
	if r.slow, r.slowFor = append(r.slow, e.took), r.slowFor+e.since; len(r.slow) < slowEchoes || r.slowFor < slowMargins*margin {
		return 0
	}
	// Round trips may be longer for another reason, so they are learnt again at the lower speed.
	*r = ramp{Ceiling: r.Ceiling}
	return r.Full(r.Speed())
}
