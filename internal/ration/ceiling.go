// Package ration finds how fast background work may use a link or a disk.
//
// Neither shows any strain until it is full, and a moment later live requests are waiting in a long queue.
// So work speeds up smoothly, and at the first sign of a queue it drops well below that speed.
package ration

import (
	"math"
	"time"
)

const (
	backOff = 0.7
	// What is full at the same speed again was no false alarm, and is left alone for ever longer.
	firstHold, longestHold = 3 * time.Second, 128 * time.Second
	holdGrowth             = 8
	sameSpeed              = 1.2
)

// Ceiling is a speed limit that is found by trying. It has no clock. Speeds are in bytes a second.
type Ceiling struct {
	least  float64
	speed  float64
	fullAt float64 // the last speed that was too much
	hold   time.Duration
}

// NewCeiling returns a limit that starts at the least that it can be.
func NewCeiling(least float64) Ceiling { return Ceiling{least: least, speed: least} }

// Speed returns the limit.
func (c *Ceiling) Speed() float64 { return c.speed }

// Grow raises the limit by a factor for each second that it has been used without harm.
func (c *Ceiling) Grow(factor float64, used time.Duration) {
	c.speed *= math.Pow(factor, used.Seconds())
}

// Full lowers the limit below a speed that was too much, and returns how long it should stay there.
func (c *Ceiling) Full(at float64) (hold time.Duration) {
	if at < sameSpeed*c.fullAt && c.fullAt < sameSpeed*at {
		c.hold = min(holdGrowth*c.hold, longestHold)
	} else {
		c.hold = firstHold
	}
	c.speed, c.fullAt = max(backOff*at, c.least), at
	return c.hold
}

// Capacity returns the speed that has been too much more than once, or infinity.
func (c *Ceiling) Capacity() float64 {
	if c.hold > firstHold && c.speed < sameSpeed*c.fullAt {
		return c.fullAt
	}
	return math.Inf(1)
}
