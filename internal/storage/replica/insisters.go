package replica

import (
	"context"
	"sync"
)

// insisters are a replica's reads whose first try at a confirmation has failed. They insist together, in one round at a time.
// If each did by itself, a leader that had become slow would have ten times the work for every read, much of it on the Raft goroutine.
//
// A read joins only a round that has yet to begin, so every answer that confirms it was given after it came.
type insisters struct {
	mu      sync.Mutex
	next    *insistence
	running bool
}

type insistence struct {
	run     func()
	cancel  context.CancelFunc
	readers int // guarded by the mu of its insisters

	done         chan struct{} // closed once the rest is set
	confirmation Confirmation
	err          error
}

// join returns the next round, which the caller must leave.
func (is *insisters) join(life context.Context, insist func(context.Context) (Confirmation, error)) *insistence {
	is.mu.Lock()
	defer is.mu.Unlock()
	if is.next == nil {
		ctx, cancel := context.WithCancel(life)
		round := &insistence{cancel: cancel, done: make(chan struct{})}
		round.run = func() {
			round.confirmation, round.err = insist(ctx)
			close(round.done)
		}
		is.next = round
	}
	if !is.running {
		is.running = true
		go func() {
			for round := is.take(); round != nil; round = is.take() {
				round.run()
			}
		}()
	}
	is.next.readers++
	return is.next
}

func (is *insisters) take() (round *insistence) {
	is.mu.Lock()
	defer is.mu.Unlock()
	round, is.next, is.running = is.next, nil, is.next != nil
	return round
}

// leave ends a round for which nobody else waits.
func (is *insisters) leave(round *insistence) {
	is.mu.Lock()
	defer is.mu.Unlock()
	if round.readers--; round.readers > 0 {
		return
	}
	if round.cancel(); is.next == round {
		is.next = nil
	}
}
