package governor

import (
	"math"
	"slices"
	"time"
)

const (
	firstSpeed = 6e6 // bytes a second: half of 100 Mbit/s
	// speedGrowth is in a second. A full link's queue is then 2 ms long after a tenth of a second.
	speedGrowth = 1.5
	backOff     = 0.7

	// A full link delays every echo, and noise only some. The noisier the node, the wider its margin, and the longer they must last.
	slowEchoes, slowMargins = 5, 50
	// An echo is slow if it takes a margin longer than most of the last ones did.
	leastEchoes, usualEchoes, usualQuantile = 8, 128, 0.8
	// On its way an echo waits for the CPU this many times, which is not the link's fault.
	lateWaits = 2

	// A link that is full at the same speed again was no false alarm, and is left alone for ever longer.
	firstHold, longestHold = 3 * time.Second, 128 * time.Second
	holdGrowth             = 8
	sameSpeed              = 1.2
)

// ramp finds how fast a node may send before its link queues. It has no clock: it is told of each echo.
type ramp struct {
	speed   float64 // bytes a second
	fullAt  float64 // the speed at which the link last seemed full
	hold    time.Duration
	usual   []time.Duration
	slow    []time.Duration // echoes in a row
	slowFor time.Duration
}

func newRamp() ramp { return ramp{speed: firstSpeed} }

// echo is one round trip to a peer.
type echo struct {
	took  time.Duration
	late  time.Duration // the longest that this node kept a goroutine waiting meanwhile
	since time.Duration // the last one ended
}

// note takes an echo, and the least delay that matters. If the link is full, it returns how long to stay at the new speed.
func (r *ramp) note(e echo, margin time.Duration) (hold time.Duration) {
	usual := quantile(slices.Clone(r.usual), usualQuantile)
	learning := len(r.usual) < leastEchoes
	if learning || e.took-lateWaits*e.late <= usual+margin {
		// A streak that has ended was noise, and so part of what is usual.
		r.usual = append(append(r.usual, r.slow...), e.took)
		r.usual, r.slow, r.slowFor = r.usual[max(0, len(r.usual)-usualEchoes):], nil, 0
		if !learning {
			r.speed *= math.Pow(speedGrowth, e.since.Seconds())
		}
		return 0
	}
	if r.slow, r.slowFor = append(r.slow, e.took), r.slowFor+e.since; len(r.slow) < slowEchoes || r.slowFor < slowMargins*margin {
		return 0
	}
	if r.speed < sameSpeed*r.fullAt && r.fullAt < sameSpeed*r.speed {
		r.hold = min(holdGrowth*r.hold, longestHold)
	} else {
		r.hold = firstHold
	}
	// Round trips may be longer for another reason, so they are learnt again at the lower speed.
	*r = ramp{speed: max(backOff*r.speed, firstSpeed), fullAt: r.speed, hold: r.hold}
	return r.hold
}

// capacity returns the bytes a second that the link has been seen to carry at most, or infinity.
func (r *ramp) capacity() float64 {
	if r.hold > firstHold && r.speed < sameSpeed*r.fullAt {
		return r.fullAt
	}
	return math.Inf(1)
}
