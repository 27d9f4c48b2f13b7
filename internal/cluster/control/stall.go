package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// A range can be stuck although its nodes send heartbeats. A pin that has stalled on one gives way to the requests for other tables.

// leastStall is how long a pin may go without an answer from any range before it gives way. It outlasts an election.
const leastStall = 1500 * time.Millisecond

var (
	errGaveWay = errors.New("a range of the table does not answer")
	errStalled = errors.New("a range of the table has not answered for a long time")
)

// attempt is one try at a pin. As a [txn.Cluster], it notes when a range last did its part.
type attempt struct {
	txn.Cluster
	tables []base.TableID

	mu      sync.Mutex
	moved   time.Time
	longest time.Duration // of the stalls that have ended
	taken   []*pinRequest
}

func (a *attempt) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	replies := a.Cluster.Send(ctx, patience, commands...)
	if slices.ContainsFunc(replies, func(r txn.Reply) bool { return r.Err == nil && r.Status == ranges.OK }) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.moved, a.longest = time.Now(), max(a.longest, time.Since(a.moved))
	}
	return replies
}

// stalls returns the length of the present stall, and of the longest earlier one.
func (a *attempt) stalls() (present, longest time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.moved), a.longest
}

// takeOn records the requests that have left the queue for this attempt.
func (a *attempt) takeOn(requests []*pinRequest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.taken = slices.Clone(requests)
}

// mayHoldUp reports whether a request might succeed where the attempt cannot.
func (a *attempt) mayHoldUp(w *pinRequest) bool { return !covers(w.tables, a.tables) }

// mustGiveWay reports whether an attempt has stalled for longer than a request that it holds up is likely to.
// So a healthy table waits for leastStall whatever other tables have done, while the tables of a slow cluster allow each other more and more.
func (p *pinner) mustGiveWay(a *attempt) bool {
	a.mu.Lock()
	stalled, taken := time.Since(a.moved), a.taken
	a.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	quicker := func(w *pinRequest) bool { return a.mayHoldUp(w) && p.needOf(w) < stalled }
	return stalled > leastStall && (slices.ContainsFunc(taken, quicker) || slices.ContainsFunc(p.waiting, quicker))
}

// needOf returns how long a pin for a request may need to stall. The caller holds p.mu.
func (p *pinner) needOf(w *pinRequest) (need time.Duration) {
	for _, t := range w.tables {
		need = max(need, p.needs[t])
	}
	return need
}

// noteStall records that an attempt on some tables has stalled for so long. The next may need twice that.
func (p *pinner) noteStall(tables []base.TableID, stalled time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.needs == nil {
		p.needs = map[base.TableID]time.Duration{}
	}
	for _, t := range tables {
		p.needs[t] = 2 * stalled
	}
}

// noteSuccess takes the longest stall of an attempt that has succeeded. A short one shows that the cluster is not slow.
func (p *pinner) noteSuccess(tables []base.TableID, longest time.Duration) {
	if 2*longest > leastStall {
		p.noteStall(tables, longest)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for t, need := range p.needs {
		if p.needs[t] = min(need, leastStall); slices.Contains(tables, t) {
			delete(p.needs, t)
		}
	}
}

// postpone moves the requests of an attempt that gave way to the end of the queue, and those whose tables have not stalled to its head.
// It returns the attempt's other requests: those that it may have held up, and those that have waited for as long as an attempt may take.
func (p *pinner) postpone(a *attempt, taken []*pinRequest) []*pinRequest {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.SortStableFunc(p.waiting, func(v, w *pinRequest) int { return cmp.Compare(min(p.needOf(v), 1), min(p.needOf(w), 1)) })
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
