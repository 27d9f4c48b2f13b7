package ration

import (
	"math"
	"time"
)

const (
	leastDiskSpeed, diskGrowth = 16e6, 2
	// Writers may make up for so much time in which they wrote less.
	catchUp = 10 * time.Millisecond
	// Any disk takes a short burst, so rates are over a slice of time. The speed rises only while most of it is used.
	slice, pressedUse = 100 * time.Millisecond, 0.75
	// A write that takes so long may have met the end of the allowance.
	slowWrite = 15 * time.Millisecond
	// It was chance, if the disk later takes nearly as much for so long.
	disproofUse, disproofTime = 0.85, time.Second
	// A capacity that has not been met for so long after its hold is forgotten.
	capacityMemory = 30 * time.Second
)

// allowance spaces writes, so that together they stay below what a disk takes without stopping. It has no clock.
type allowance struct {
	Ceiling
	free   time.Time     // when the next write may begin
	held   time.Time     // the speed does not rise until then
	spared time.Duration // of writing near the last speed that was too much

	writes []write // of the last slice
	bytes  int     // their sum
}

type write struct {
	ended time.Time
	bytes int
}

func timeFor(bytes int, speed float64) time.Duration {
	return time.Duration(float64(bytes) / speed * float64(time.Second))
}

// reserve returns how long a write must wait for its turn.
func (a *allowance) reserve(now time.Time, bytes int) time.Duration {
	turn := max(a.free.Sub(now), -catchUp)
	a.free = now.Add(turn + timeFor(bytes, a.Speed()))
	return max(turn, 0)
}

// note takes a write that has just ended.
func (a *allowance) note(now time.Time, bytes int, took time.Duration) {
	rate, held := a.rate(write{now, bytes}), now.Before(a.held)
	if took >= slowWrite {
		// A disk that stops when it is given less than the least has some other trouble.
		if rate > leastDiskSpeed && !held {
			a.held, a.spared = now.Add(a.Full(min(rate, a.Speed()))), 0
		}
		return
	}
	if rate >= pressedUse*a.Speed() && !held {
		a.Grow(diskGrowth, timeFor(bytes, rate))
	}
	if rate >= disproofUse*a.fullAt && !held {
		if a.spared += timeFor(bytes, rate); a.spared > disproofTime {
			a.fullAt, a.hold = 0, 0
		}
	}
}

// rate adds a write, and returns the bytes a second of the slice that ends with it.
func (a *allowance) rate(w write) float64 {
	a.writes, a.bytes = append(a.writes, w), a.bytes+w.bytes
	for w.ended.Sub(a.writes[0].ended) > slice {
		a.writes, a.bytes = a.writes[1:], a.bytes-a.writes[0].bytes
	}
	return float64(a.bytes) / slice.Seconds()
}

// capacity returns the bytes a second that the disk has lately been seen to take at most, or infinity.
func (a *allowance) capacity(now time.Time) float64 {
	if now.Sub(a.held) > capacityMemory {
		return math.Inf(1)
	}
	return a.Capacity()
}
