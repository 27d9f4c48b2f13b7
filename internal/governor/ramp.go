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

	// A full link delays every echo, and noise only some.
	slowEchoes = 5
	// The usual round trip is the median of the last few that were not slow.
	leastEchoes, usualEchoes = 8, 64

	// A link that is full at the same speed again was no false alarm, and is left alone for ever longer.
	firstHold, longestHold = 3 * time.Second, 128 * time.Second
	holdGrowth             = 8
	sameSpeed              = 1.2
)

// ramp finds how fast a node may send before its link queues. It has no clock: it is told of each echo.
type ramp struct {
	speed  float64 // bytes a second
	fullAt float64 // the speed at which the link last seemed full
	hold   time.Duration
	usual  []time.Duration
	slow   int // echoes in a row
}

func newRamp() ramp { return ramp{speed: firstSpeed} }

// note takes an echo's round trip, and the time since the one before. margin is the least delay that matters.
// If the link is full, it returns how long to stay at the new speed.
func (r *ramp) note(roundTrip, since, margin time.Duration) (hold time.Duration) {
	usual := quantile(slices.Clone(r.usual), 0.5)
	if learning := len(r.usual) < leastEchoes; learning || roundTrip <= usual+max(usual/2, margin) {
		r.usual, r.slow = append(r.usual[max(0, len(r.usual)+1-usualEchoes):], roundTrip), 0
		if !learning {
			r.speed *= math.Pow(speedGrowth, since.Seconds())
		}
		return 0
	}
	if r.slow++; r.slow < slowEchoes {
		return 0
	}
	if r.speed < sameSpeed*r.fullAt && r.fullAt < sameSpeed*r.speed {
		r.hold = min(holdGrowth*r.hold, longestHold)
	} else {
		r.hold = firstHold
	}
	// Round trips may be longer for another reason, so they are learnt again at the lower speed.
	r.fullAt, r.speed, r.slow, r.usual = r.speed, max(backOff*r.speed, firstSpeed), 0, nil
	return r.hold
}

// capacity returns the bytes a second that the link has been seen to carry at most, or infinity.
func (r *ramp) capacity() float64 {
	if r.hold > firstHold && r.speed < sameSpeed*r.fullAt {
		return r.fullAt
	}
	return math.Inf(1)
}
