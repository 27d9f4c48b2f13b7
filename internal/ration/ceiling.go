// Package ration finds how fast background work may use a link or a disk.
//
// Neither shows any strain until it is full, and a moment later live requests are waiting in a long queue.
// So work speeds up smoothly, and at the first sign of a queue it drops well below that speed.
package ration

import (
	"math"
	"time"
)

const backOff, sameSpeed = 0.7, 1.2

// Holds say how long a limit stays lowered. Being full at the same speed again was no false alarm, so each is longer.
type Holds [3]time.Duration

// Ceiling is a speed limit that is found by trying. It has no clock. Speeds are in bytes a second.
type Ceiling struct {
	least  float64
	holds  Holds
	speed  float64
	fullAt float64 // the last speed that was too much
	again  int     // how often it has been since
}

// NewCeiling returns a limit that starts at the least that it can be.
func NewCeiling(least float64, holds Holds) Ceiling {
	return Ceiling{least: least, holds: holds, speed: least}
}

// Speed returns the limit.
func (c *Ceiling) Speed() float64 { return c.speed }

// Grow raises the limit by a factor for each second that it has been used without harm.
func (c *Ceiling) Grow(factor float64, used time.Duration) {
	c.speed *= math.Pow(factor, used.Seconds())
}

// Full lowers the limit below a speed that was too much, and returns how long it should stay there.
func (c *Ceiling) Full(at float64) (hold time.Duration) {
	if at < sameSpeed*c.fullAt && c.fullAt < sameSpeed*at {
		c.again = min(c.again+1, len(c.holds)-1)
	} else {
		c.again = 0
	}
	c.speed, c.fullAt = max(backOff*at, c.least), at
	return c.holds[c.again]
}

// Capacity returns the speed that has been too much more than once, or infinity.
func (c *Ceiling) Capacity() float64 {
	if c.again > 0 && c.speed < sameSpeed*c.fullAt {
		return c.fullAt
	}
	return math.Inf(1)
}
