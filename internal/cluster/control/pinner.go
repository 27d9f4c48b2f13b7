package control

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// Requests share an instant if each comes within gatherQuiet of the last, for up to gatherMost.
	gatherQuiet = 150 * time.Millisecond
	gatherMost  = 1200 * time.Millisecond
	// pinTime is how long an attempt may go without an answer from any range.
	// A table with a range that is known to be down is not tried.
	pinTime    = 8 * time.Second
	maxWaiting = 4096
	// outageEvery is how often a request, or a pin that is under way, looks for such a range.
	outageEvery = 200 * time.Millisecond
	// maxClaimBytes bounds the claims in one entry of the log. Any others wait for the next instant.
	maxClaimBytes = 4 << 20
	// giveWayTime is how long a change to the set of tables waits for a pin of all of them.
	giveWayTime = 2 * time.Second
)

// pinner is the queue of requests for a new instant.
type pinner struct {
	wake  chan struct{}
	ofAll atomic.Int32 // the requests that wait for an instant of every table

	mu      sync.Mutex
	waiting []*pinRequest
	slow    []base.TableID                 // whose last pin stalled
	needed  map[base.TableID]time.Duration // to be armed, by those whose last pin stalled and yet was made
	aside   []*attempt                     // that are under way beside the queue, oldest first
	sealing []*attempt                     // that have been cut, and so have left their turn
}

type pinRequest struct {
	claim  meta.Claim
	tables []base.TableID
	came   time.Time
	passed int  // how often the oracle has passed its instant too soon
	tried  bool // an attempt has put it back
	urgent bool // a follower waits for it, so it does not wait for others
	answer chan meta.Result
}

// claimOnce is one try of [Leader.claim].
func (l *Leader) claimOnce(ctx context.Context, c meta.Claim) (meta.Result, error) {
	c.MaxExports = l.MaxExports
	l.dateClaim(&c)
	countOnly := c.Export != nil && c.Export.CountOnly
	if countOnly {
		c.MaxExports = math.MaxInt32
	}
	if c.Export != nil && c.Export.Snapshot != "" {
		began := time.Now()
		name, refusal := l.snapshotFor(ctx, c)
		if refusal != nil {
			return meta.Result{Err: refusal}, nil
		}
		c.Export, c.With, c.WallTime = new(*c.Export), slices.Clone(c.With), c.WallTime.Add(time.Since(began))
		for _, spec := range c.Exports() {
			spec.Snapshot = name
		}
	}
	w := &pinRequest{claim: c, came: time.Now(), answer: make(chan meta.Result, 1)}
	var answer *meta.Result
	var a application
	leave := l.waitlist.enter(func(others []applicant) *applicant {
		var partner *meta.Key
		var units int
		l.inspect(func(m *meta.Machine) {
			w.tables, answer = m.Vet(c)
			if answer == nil {
				partner, units = partnerOf(m, c), m.RecordUnits(c)
				a, w.urgent = applicationOf(m, c, others), m.StopsFollower(c)
				if a.fresh {
					answer = cmp.Or(m.Catalog.RoomForPin(), memoryForPin(m, w.tables, l.MemoryLimit))
				}
			}
		})
		if answer != nil || countOnly {
			return nil
		}
		refusal := l.admit(a)
		if refusal == nil && partner != nil {
			refusal = l.waitlist.ration(partner, units)
		}
		if refusal != nil {
			answer = &meta.Result{Err: refusal}
			return nil
		}
		return a.newcomer
	})
	defer leave()
	if answer != nil {
		return *answer, nil
	}
	if !a.fresh {
		return l.propose(ctx, &meta.Command{Claim: &c})
	}
	if c.Snapshot != nil && len(c.Snapshot.Tables) == 0 {
		l.pinner.ofAll.Add(1)
		defer l.pinner.ofAll.Add(-1)
	}
	return l.awaitPin(ctx, w)
}

// giveWay holds back a command that would make a pin of every table begin again, so that a run of them cannot starve it.
func (p *pinner) giveWay(ctx context.Context, c *meta.Command) {
	if c.CreateTable == nil && c.DeleteTable == "" && c.FinishLoad == "" {
		return
	}
	for began := time.Now(); p.ofAll.Load() > 0 && time.Since(began) < giveWayTime; {
		if wait.For(ctx, searchPause) != nil {
			return
		}
	}
}

// awaitPin queues a request, and returns its answer. While a range of its tables is down, it waits outside the queue for up to pinTime.
func (l *Leader) awaitPin(ctx context.Context, w *pinRequest) (meta.Result, error) {
	for {
		if refusal := cmp.Or(l.outageIn(w.tables), l.withheld(w.tables)); refusal != nil {
			if time.Since(w.came) > pinTime || wait.For(ctx, outageEvery) != nil {
				return meta.Result{Err: refusal}, nil //nolint:nilerr // the refusal says more than the end of the wait
			}
			continue
		}
		if !l.pinner.add(w) {
			return meta.Result{Err: base.Errorf(base.Busy, "too many requests are waiting for an instant")}, nil
		}
		select {
		case result := <-w.answer:
			if result.Err == nil || result.Moved {
				return result, nil
			}
			// Meanwhile another duplicate of the request may have been granted, or its tables replaced.
			tables := w.tables
			var answer *meta.Result
			l.inspect(func(m *meta.Machine) {
				tables, answer = m.Vet(w.claim)
				result.Moved = m.HoldFor(w.claim) != nil
			})
			if answer != nil {
				return *answer, nil
			}
			if result.Moved || slices.Equal(tables, w.tables) && (result.Err.Code != base.Unavailable || l.outageIn(w.tables) == nil) {
				return result, nil
			}
			w.tables = tables
		case <-ctx.Done():
			return meta.Result{}, errDeposed
		case <-l.ctx.Done():
			return meta.Result{}, errDeposed
		}
	}
}

// partnerOf returns a clone of the key that asks for an export, if that is a partner's.
func partnerOf(m *meta.Machine, c meta.Claim) *meta.Key {
	for _, k := range m.Catalog.Keys {
		if c.Export != nil && k.ID == c.Export.Owner && k.Role == meta.Partner {
			return &k
		}
	}
	return nil
}

func (p *pinner) add(w *pinRequest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) >= maxWaiting {
		return false
	}
	p.waiting = append(p.waiting, w)
	wait.Signal(p.wake)
	return true
}

// due returns the tables of the next pin, and how much longer to wait for other requests that could share it.
// The pin is for the oldest request that no attempt holds up.
func (p *pinner) due() (tables []base.TableID, left time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.waiting, p.isFree)
	if i < 0 || p.isSealing(p.waiting[i].tables) { // later requests do not pass it, or one for several tables might never have its turn
		return nil, time.Hour
	}
	first := p.waiting[i]
	tables, last := first.tables, first.came
	for _, w := range p.waiting[i:] {
		if covers(first.tables, w.tables) {
			last = w.came
		} else if !first.tried && covers(w.tables, tables) && p.isFree(w) && !p.isSealing(w.tables) && len(among(p.slow, w.tables)) == 0 {
			tables = w.tables // or each of its ranges would be pinned twice, while all others wait
		}
	}
	if slices.ContainsFunc(p.waiting[i:], func(w *pinRequest) bool { return w.urgent && covers(tables, w.tables) }) {
		return tables, 0
	}
	return tables, min(gatherQuiet-time.Since(last), gatherMost-time.Since(first.came))
}

// isFree reports whether no attempt holds a request up. The caller holds p.mu.
func (p *pinner) isFree(w *pinRequest) bool {
	return !slices.ContainsFunc(p.aside, func(a *attempt) bool { return len(among(a.slow, w.tables)) > 0 })
}

// isSealing reports whether an attempt that has not stalled is sealing any of some tables. The caller holds p.mu.
func (p *pinner) isSealing(tables []base.TableID) bool {
	return slices.ContainsFunc(p.sealing, func(a *attempt) bool { return len(a.slow) == 0 && len(among(a.tables, tables)) > 0 })
}

// beginSeal keeps other attempts off an attempt's tables until it finishes.
func (p *pinner) beginSeal(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sealing = append(p.sealing, a)
}

// answerRepeats takes out of the queue, and answers, the requests whose duplicates have been granted.
// A client that has timed out and asked again would otherwise wait for a second pin, of which it has no need.
func (l *Leader) answerRepeats() {
	p := &l.pinner
	l.inspect(func(m *meta.Machine) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.waiting = slices.DeleteFunc(p.waiting, func(w *pinRequest) bool {
			if export := w.claim.Export; export != nil {
				if _, granted := m.Granted(export.ID); !granted { // vetting every export of a rush would hold up the meta group
					return false
				}
			}
			_, answer := m.Vet(w.claim)
			if answer != nil {
				w.answer <- *answer
			}
			return answer != nil
		})
	})
}

// take removes the requests that a pin of some tables would satisfy.
func (p *pinner) take(tables []base.TableID) (taken []*pinRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	bytes := 0
	p.waiting = slices.DeleteFunc(p.waiting, func(w *pinRequest) bool {
		covered := bytes < maxClaimBytes && covers(tables, w.tables)
		if covered {
			taken, bytes = append(taken, w), bytes+w.claim.Msgsize()
		}
		return covered
	})
	return taken
}

// refuse gives the failure of a pin to the requests that need all of its tables. The others go
// back to the head of the queue, since the fault may lie with a table that they did not ask for.
func (p *pinner) refuse(taken []*pinRequest, tables []base.TableID, refusal *base.Error) {
	innocent := slices.DeleteFunc(taken, func(w *pinRequest) bool {
		needsAll := slices.Equal(w.tables, tables)
		if needsAll {
			w.answer <- meta.Result{Err: refusal}
		}
		return needsAll
	})
	p.putBack(innocent)
}

// putBack returns requests to the head of the queue.
func (p *pinner) putBack(requests []*pinRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range requests {
		w.tried = true
	}
	p.waiting = slices.Concat(requests, p.waiting)
	wait.Signal(p.wake)
}

// mustApply is propose for a command whose refusal is an error.
func (l *Leader) mustApply(ctx context.Context, c *meta.Command) (meta.Result, error) {
	result, err := l.propose(ctx, c)
	if result.Err != nil {
		err = errors.Join(err, result.Err)
	}
	return result, err
}
