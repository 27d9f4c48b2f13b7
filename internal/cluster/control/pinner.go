package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/txn"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// Requests share an instant if each comes within gatherQuiet of the last, for up to gatherMost.
	gatherQuiet = 150 * time.Millisecond
	gatherMost  = 1200 * time.Millisecond
	// pinTime bounds one attempt. Instants are pinned one at a time, so this is also
	// how long a table with a dead range can keep others waiting.
	pinTime    = 8 * time.Second
	maxWaiting = 4096
)

// pinner is the queue of requests for a new instant.
type pinner struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []*pinRequest
}

type pinRequest struct {
	claim  meta.Claim
	tables []base.TableID
	came   time.Time
	answer chan meta.Result
}

// claim grants an export or a named snapshot, pinning a new instant if it needs one.
func (l *Leader) claim(ctx context.Context, c meta.Claim) (meta.Result, error) {
	c.MaxExports = l.MaxExports
	if c.Export != nil && c.Export.Snapshot != "" {
		c.WallTime = c.WallTime.Add(l.awaitFiring(ctx, c.Export.Snapshot))
	}
	w := &pinRequest{claim: c, came: time.Now(), answer: make(chan meta.Result, 1)}
	var answer *meta.Result
	var a application
	leave := l.lobby.enter(func(others []applicant) *applicant {
		l.inspect(func(m *meta.Machine) {
			if w.tables, answer = m.Vet(c); answer == nil {
				a = applicationOf(m, c, w.tables, others)
			}
		})
		if answer != nil {
			return nil
		} else if refusal := l.admit(a); refusal != nil {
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
	if !l.pinner.add(w) {
		return meta.Result{Err: base.Errorf(base.Busy, "too many requests are waiting for an instant")}, nil
	}
	select {
	case result := <-w.answer:
		return result, nil
	case <-ctx.Done():
	case <-l.ctx.Done():
	}
	return meta.Result{}, errDeposed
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

// due returns the tables of the oldest request, and how much longer to wait for others like it.
func (p *pinner) due() (tables []base.TableID, left time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		return nil, time.Hour
	}
	first, last := p.waiting[0], p.waiting[len(p.waiting)-1]
	return first.tables, min(gatherQuiet-time.Since(last.came), gatherMost-time.Since(first.came))
}

// take removes the requests that a pin of some tables would satisfy.
func (p *pinner) take(tables []base.TableID) (taken []*pinRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = slices.DeleteFunc(p.waiting, func(w *pinRequest) bool {
		covered := !slices.ContainsFunc(w.tables, func(t base.TableID) bool { return !slices.Contains(tables, t) })
		if covered {
			taken = append(taken, w)
		}
		return covered
	})
	return taken
}

func (l *Leader) pinLoop() {
	for l.ctx.Err() == nil {
		tables, left := l.pinner.due()
		if left <= 0 {
			l.pinFor(tables)
			continue
		}
		select {
		case <-l.ctx.Done():
		case <-l.pinner.wake:
		case <-time.After(left):
		}
	}
}

// pinFor pins some tables, and answers the requests that were waiting for them.
func (l *Leader) pinFor(tables []base.TableID) {
	ctx, cancel := context.WithTimeout(l.ctx, pinTime)
	defer cancel()

	ts, err := l.arm(ctx, tables)
	// A request that arrives before the cut may share the instant, because the instant is later than every write that its client has seen.
	pinRequests := l.pinner.take(tables)
	var results []meta.Result
	if err == nil {
		results, err = l.complete(ctx, ts, tables, pinRequests)
	}
	if err != nil {
		if !l.abandonPin() {
			return // the requests go to the next leader
		}
		l.Logger.Warn("could not pin an instant", "error", err)
		refusal := base.AsError(err)
		if refusal.Code == base.Unavailable {
			refusal = base.Errorf(base.Unavailable, "could not pin an instant: %v", err)
		}
		results = slices.Repeat([]meta.Result{{Err: refusal}}, len(pinRequests))
	}
	for i, w := range pinRequests {
		w.answer <- results[i]
	}
}

// abandonPin reports false if the term ends first.
func (l *Leader) abandonPin() bool {
	for {
		if _, err := l.propose(l.ctx, &meta.Command{RaiseCeiling: true}); err == nil {
			return true
		}
		if wait.For(l.ctx, searchPause) != nil {
			return false
		}
	}
}

func (l *Leader) arm(ctx context.Context, tables []base.TableID) (base.Timestamp, error) {
	begun, err := l.mustApply(ctx, &meta.Command{BeginPin: tables})
	if err != nil {
		return 0, err
	}
	return begun.TS, txn.Arm(ctx, l.inWaves(), begun.TS, tables)
}

func (l *Leader) complete(ctx context.Context, ts base.Timestamp, tables []base.TableID, pinRequests []*pinRequest) ([]meta.Result, error) {
	if _, err := l.mustApply(ctx, &meta.Command{Cut: ts}); err != nil {
		return nil, err
	}
	takenAt, agreed := l.wallClock()
	if !agreed {
		takenAt = time.Now()
	}
	sections, err := txn.Seal(ctx, l.inWaves(), ts, tables)
	if err != nil {
		return nil, err
	}
	finish := &meta.FinishPin{TS: ts}
	for _, s := range sections {
		finish.Sections = append(finish.Sections, s)
	}
	for _, w := range pinRequests {
		w.claim.WallTime, w.claim.TakenAt = w.claim.WallTime.Add(time.Since(w.came)), takenAt
		finish.Claims = append(finish.Claims, w.claim)
	}
	// From here on the exports may exist, so the attempt's deadline no longer counts.
	result, err := l.mustApply(l.ctx, &meta.Command{FinishPin: finish})
	l.requestHeartbeats()
	return result.Claims, err
}

// mustApply is propose for a command whose refusal is an error.
func (l *Leader) mustApply(ctx context.Context, c *meta.Command) (meta.Result, error) {
	result, err := l.propose(ctx, c)
	if result.Err != nil {
		err = errors.Join(err, result.Err)
	}
	return result, err
}
