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
	// Writes go on, however much live requests read.
	mostReadPerWrite = 4 * Step
	// A write that takes so long may have met the end of the allowance.
	slowWrite = 15 * time.Millisecond
	// A stop that long leaves no rate in its slice. Two such, close together, give one.
	longStop, stopsApart = 80 * time.Millisecond, 2 * time.Second
	// Either was chance, if the disk later takes as much for so long.
	disproofTime, mostCredit = time.Second, 10 * time.Second
	// A capacity that has not been met for so long after its hold is forgotten.
	capacityMemory = 30 * time.Second
)

// allowance spaces writes, so that together they stay below what a disk takes without stopping. It has no clock.
type allowance struct {
	Ceiling
	writing, reading line
	read             int64         // by the process, as of the last write in a hold
	held             time.Time     // the speed does not rise until then
	disproof         time.Duration // how much more writing at the speed that was too much would show that it is not

	hiccups   hiccups
	stopped   time.Time // the end of the last long stop
	sinceStop int       // bytes

	writes []write // of the last slice
	bytes  int     // their sum
}

// Each try at a disk's allowance holds up some commits, so tries are rare.
var diskHolds = Holds{3 * time.Second, time.Minute, 10 * time.Minute}

func newAllowance() allowance { return allowance{Ceiling: NewCeiling(leastDiskSpeed, diskHolds)} }

type write struct {
	ended time.Time
	bytes int
}

func timeFor(bytes int, speed float64) time.Duration {
	return time.Duration(float64(bytes) / speed * float64(time.Second))
}

// line is when the next of a series may begin.
type line struct{ free time.Time }

// join returns how long to wait.
func (l *line) join(now time.Time, lasting time.Duration) time.Duration {
	turn := max(l.free.Sub(now), -catchUp)
	l.free = now.Add(turn + lasting)
	return max(turn, 0)
}

// reserve returns how long a write must wait for its turn. bytesRead says how much the process has had from the disk in all.
// Those who write much also read much, and that is rationed too. So on a disk that has been full, they wait for both.
func (a *allowance) reserve(now time.Time, bytes int, bytesRead func() int64) time.Duration {
	turn := a.writing.join(now, timeFor(bytes, a.Speed()))
	if now.Before(a.held) {
		read := bytesRead()
		turn = max(turn, a.reading.join(now, timeFor(int(min(read-a.read, mostReadPerWrite)), a.Speed())))
		a.read = read
	}
	return turn
}

// note takes a write that has just ended.
func (a *allowance) note(now time.Time, bytes int, took time.Duration) {
	rate := a.rate(write{now, bytes})
	switch a.sinceStop += bytes; {
	case took >= longStop:
		a.noteStop(now, took)
	case now.Before(a.held):
		if took >= slowWrite && a.hiccups.note(now, took) {
			a.held, a.fullAt, a.again = now, 0, 0
		}
	case took >= slowWrite+a.hiccups.usual(now):
		a.full(now, rate, disproofTime)
	default:
		a.noteRoom(rate, timeFor(bytes, rate))
	}
}

// noteStop is for a disk that lets credit gather, and so took more than its allowance before it stopped.
// It has none left at any stop, so what it takes from one to the next is that allowance.
func (a *allowance) noteStop(now time.Time, took time.Duration) {
	apart := now.Sub(a.stopped)
	if apart < took {
		return // it waited beside the last
	}
	if apart < stopsApart {
		a.full(now, float64(a.sinceStop)/apart.Seconds(), mostCredit)
	}
	a.stopped, a.sinceStop = now, 0
}

func (a *allowance) full(now time.Time, rate float64, disproof time.Duration) {
	// A disk that stops when it is given less than the least has some other trouble.
	if rate > leastDiskSpeed {
		a.held, a.disproof = now.Add(a.Full(min(rate, a.Speed()))), disproof
	}
}

// noteRoom takes a stretch of writing that did no harm.
func (a *allowance) noteRoom(rate float64, lasted time.Duration) {
	if rate >= pressedUse*a.Speed() {
		a.Grow(diskGrowth, lasted)
	}
	if rate >= a.fullAt {
		if a.disproof -= lasted; a.disproof < 0 {
			a.fullAt, a.again = 0, 0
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
