package readindex

import (
	"context"
	"sync"
)

// Retries are a replica's reads whose first try at a confirmation has failed. They retry together, in one round at a time.
// If each did by itself, a leader that had become slow would have ten times the work for every read, much of it on the Raft goroutine.
//
// A read joins only a round that has yet to begin, so every answer that confirms it was given after it came.
type Retries struct {
	mu      sync.Mutex
	next    *Round
	running bool
}

// Round is one retry, which some reads share.
type Round struct {
	run     func()
	cancel  context.CancelFunc
	readers int // guarded by the mu of its [Retries]

	done         chan struct{} // closed once the rest is set
	confirmation Confirmation
	err          error
}

// Done is closed when the round has ended.
func (r *Round) Done() <-chan struct{} { return r.done }

// Result is for a round that has ended.
func (r *Round) Result() (Confirmation, error) { return r.confirmation, r.err }

// Join returns the next round, which the caller must leave.
func (rs *Retries) Join(life context.Context, retry func(context.Context) (Confirmation, error)) *Round {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.next == nil {
		ctx, cancel := context.WithCancel(life)
		round := &Round{cancel: cancel, done: make(chan struct{})}
		round.run = func() {
			round.confirmation, round.err = retry(ctx)
			close(round.done)
		}
		rs.next = round
	}
	if !rs.running {
		rs.running = true
		go func() {
			for round := rs.take(); round != nil; round = rs.take() {
				round.run()
			}
		}()
	}
	rs.next.readers++
	return rs.next
}

func (rs *Retries) take() (round *Round) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	round, rs.next, rs.running = rs.next, nil, rs.next != nil
	return round
}

// Leave ends a round for which nobody else waits.
func (rs *Retries) Leave(round *Round) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	round.readers--
	if round.readers > 0 {
		return
	}
	round.cancel()
	if rs.next == round {
		rs.next = nil
	}
}
