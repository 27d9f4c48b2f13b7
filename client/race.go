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

func (r *race) begin() { r.count(1, 0) }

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
	rate := assumedComparing
	if r.compared >= leastCompared {
		rate = float64(r.bytes) / r.busyTime.Seconds()
	}
	return linkRate < clearLead*rate
}
