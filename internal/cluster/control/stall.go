package control

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// A range can be stuck although its nodes send heartbeats. A pin that has stalled on one gives way to the requests for other tables.

// leastStall is how long a pin may go without an answer from any range before it gives way. It outlasts an election.
const leastStall = 1500 * time.Millisecond

var errGaveWay = errors.New("a range of the table does not answer")

// attempt is one try at a pin. As a [txn.Cluster], it notes when a range last did its part.
type attempt struct {
	txn.Cluster
	tables []base.TableID
	began  time.Time
	moved  atomic.Int64 // a duration since began
	// shared says that it has taken on a request which needs only some of its tables.
	shared atomic.Bool
}

func (a *attempt) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	replies := a.Cluster.Send(ctx, patience, commands...)
	if slices.ContainsFunc(replies, func(r txn.Reply) bool { return r.Err == nil && r.Status == ranges.OK }) {
		a.moved.Store(int64(time.Since(a.began)))
	}
	return replies
}

func (a *attempt) stalledFor() time.Duration {
	return time.Since(a.began) - time.Duration(a.moved.Load())
}

// mayHoldUp reports whether a request might succeed where the attempt cannot.
func (a *attempt) mayHoldUp(w *pinRequest) bool { return !covers(w.tables, a.tables) }

// isHeldUpBy reports whether some request is waiting for an attempt that it does not depend on.
func (p *pinner) isHeldUpBy(a *attempt) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return a.shared.Load() || slices.ContainsFunc(p.waiting, a.mayHoldUp)
}

// hasBetterThan reports whether an attempt's tables have failed before, while those of a request that waits for it have not.
// Such an attempt gets no more than the usual time, however long the stuck tables have come to allow each other.
func (p *pinner) hasBetterThan(a *attempt) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	failed := func(t base.TableID) bool { return p.failed[t] }
	return slices.ContainsFunc(a.tables, failed) &&
		slices.ContainsFunc(p.waiting, func(w *pinRequest) bool { return !slices.ContainsFunc(w.tables, failed) })
}

// note records how an attempt on some tables has ended.
func (p *pinner) note(tables []base.TableID, failed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failed == nil {
		p.failed = map[base.TableID]bool{}
	}
	for _, t := range tables {
		p.failed[t] = failed
	}
}

// postpone moves the requests of an attempt that gave way to the end of the queue. It returns the
// rest: those that it may have held up, and those that have waited for as long as an attempt may take.
func (p *pinner) postpone(a *attempt, taken []*pinRequest) []*pinRequest {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(taken, func(w *pinRequest) bool {
		again := !a.mayHoldUp(w) && time.Since(w.came) < pinTime
		if again {
			p.waiting = append(p.waiting, w)
		}
		return again
	})
}

func covers(all, some []base.TableID) bool {
	return !slices.ContainsFunc(some, func(t base.TableID) bool { return !slices.Contains(all, t) })
}
