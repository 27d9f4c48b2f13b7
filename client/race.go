package client

import (
	"sync"
	"time"
)

const (
	// assumedComparing is the bytes a second of whole pieces that comparing stands in for, until enough have been compared to tell.
	// One core on each side does about that.
	assumedComparing, leastCompared = 40e6, 16
	// clearLead is how many times as quick the link must be for whole pieces to win, since they take several times the bytes.
	clearLead = 1.5
	// retrial is how long comparing is held to its last speed, since the nodes may have been busy only for a while.
	retrial = 10 * time.Second
)

// race measures how quickly comparisons with an earlier copy go, whether the nodes, the client or the round trips hold them back.
type race struct {
	mu       sync.Mutex
	running  int
	counted  time.Time
	busyTime time.Duration // in which any was running
	compared int
	bytes    int // of the whole pieces that they have spared the link
}

// begin counts a comparison that has been running since some time.
func (r *race) begin(since time.Time) {
	r.mu.Lock()
	if r.running == 0 {
		r.busyTime += min(time.Since(since), time.Since(r.counted))
	}
	r.mu.Unlock()
	r.count(1, 0)
}

func (r *race) end(spared bool, wholeBytes int) {
	if !spared {
		wholeBytes = 0
	}
	r.count(-1, wholeBytes)
}

func (r *race) count(running, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.running > 0 {
		r.busyTime += now.Sub(r.counted)
	}
	r.running, r.counted, r.bytes, r.compared = r.running+running, now, r.bytes+bytes, r.compared+min(bytes, 1)
	if r.busyTime > 4*busyMemory && r.compared > 2*leastCompared {
		r.busyTime, r.bytes, r.compared = r.busyTime/2, r.bytes/2, r.compared/2
	}
}

// favoursComparing is given the link's bytes a second.
func (r *race) favoursComparing(linkRate float64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running == 0 && time.Since(r.counted) > retrial {
		r.busyTime, r.bytes, r.compared = 0, 0, 0
	}
	rate := assumedComparing
	if r.compared >= leastCompared {
		rate = float64(r.bytes) / r.busyTime.Seconds()
	}
	return linkRate < clearLead*rate
}
