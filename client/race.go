package client

import (
	"sync"
	"time"
)

const (
	// assumedComparing is the bytes a second of whole pieces that comparing stands in for, with one core on each side.
	// A download on a quicker link tries it only if it is long enough to risk leastStake.
	assumedComparing = 60e6
	// clearLead is how many times as quick the link must be for whole pieces to win, since they take several times the bytes.
	clearLead = 1.25
	// Beyond that, comparing may lose stakeShare of the time that a whole copy would take, and as much of the time that has passed.
	stakeShare = 0.07
	// startingTrips pass before a window of comparisons is full, and say nothing of their speed.
	startingTrips = 2 * comparingTrips
	// leastStake is about what a window of comparisons can lose before they are stopped.
	leastStake = time.Second
	// assumedDensity is a piece's bytes on the wire for each of its text, until an outline has told.
	assumedDensity = 0.15
)

// race lets comparisons with an earlier copy go on until they have lost a small part of a whole copy's time, whether the nodes, the client
// or the round trips hold them back. So a long download can outlast a slow start or a busy minute, and tries again as it goes.
type race struct {
	textBytes int64 // that the download has to fetch
	began     time.Time

	mu       sync.Mutex
	stopped  bool
	running  int
	counted  time.Time
	busyTime time.Duration // in which any was running
	spared   int           // bytes of whole pieces, with those of the comparisons that are running
	density  float64
}

func newRace(textBytes int64) *race {
	return &race{textBytes: textBytes, began: time.Now(), density: assumedDensity}
}

// begin counts a comparison that has been running since some time.
func (r *race) begin(since time.Time, textBytes int64, wholeBytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running == 0 {
		r.busyTime += min(time.Since(since), time.Since(r.counted))
	}
	r.count()
	r.running, r.spared, r.density = r.running+1, r.spared+wholeBytes, float64(wholeBytes)/float64(textBytes)
}

func (r *race) end(succeeded bool, wholeBytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count()
	r.running--
	if !succeeded {
		r.spared -= wholeBytes
	}
}

func (r *race) count() {
	now := time.Now()
	if r.running > 0 {
		r.busyTime += now.Sub(r.counted)
	}
	r.counted = now
}

// favoursComparing is given the link's bytes a second, by which it judges all comparisons so far, since the first figures are guesses.
func (r *race) favoursComparing(linkRate float64, roundTrip time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count()
	stake := stakeShare * (r.density*float64(r.textBytes)/linkRate + time.Since(r.began).Seconds())
	lost := max(r.busyTime-startingTrips*roundTrip, 0).Seconds() - clearLead*float64(r.spared)/linkRate
	if r.stopped || r.spared == 0 && linkRate > assumedComparing {
		stake -= leastStake.Seconds()
	}
	favours := lost < 0 || lost <= stake
	r.stopped = !favours && r.busyTime > 0
	return favours
}
