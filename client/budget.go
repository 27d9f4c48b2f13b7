package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// mostSaved is how many repeats a budget starts with, and the most that it holds.
	mostSaved = 1024
	// A call that is served earns one in callsPerRepeat of a repeat.
	callsPerRepeat = 10
	// One that had failed before earns earnedByRepeat, so the end of an outage releases all the waiting calls within a few round trips.
	earnedByRepeat = 2
	// With nothing earned, the waiting calls together make about one repeat every trickleGap.
	trickleGap = 10 * time.Millisecond
	// Unless the cluster is busy, a call's first repeat is held for at most firstHold, and each later one four times as long, up to longestHold.
	// So the calls to a range that is down cannot keep the others from failing over.
	firstHold, longestHold = 250 * time.Millisecond, 4 * time.Second
)

// budget has a client's repeats of reads and commits paid for by the calls that are served. Otherwise a cluster that
// had fallen behind would be sent several times its usual load, and stay behind. It delays repeats, and fails none.
type budget struct {
	saved   chan struct{}
	served  atomic.Uint64
	waiting atomic.Int64
}

func newBudget() *budget {
	b := &budget{saved: make(chan struct{}, mostSaved)}
	b.earn(mostSaved)
	return b
}

func (b *budget) earn(repeats int) {
	for range repeats {
		select {
		case b.saved <- struct{}{}:
		default:
		}
	}
}

// noteServed takes in a call that has its outcome.
func (b *budget) noteServed(neededRepeat bool) {
	switch {
	case len(b.saved) == mostSaved: // as is usual, so the cores write nothing that they share
	case neededRepeat:
		b.earn(earnedByRepeat)
	case b.served.Add(1)%callsPerRepeat == 0:
		b.earn(1)
	}
}

// holdAfter returns for how long a call that has made so many repeats may be held.
func holdAfter(repeats int) time.Duration {
	return scatter(min(firstHold<<(2*min(repeats, 4)), longestHold))
}

func scatter(most time.Duration) time.Duration { return most/2 + rand.N(most/2) }

// spend returns once a call may be repeated, or ctx ends.
func (b *budget) spend(ctx context.Context, limit time.Duration) {
	trickle := scatter(time.Duration(b.waiting.Add(1)) * trickleGap)
	defer b.waiting.Add(-1)
	select {
	case <-b.saved:
	case <-time.After(min(trickle, limit)):
	case <-ctx.Done():
	}
}
