package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// leastGap is the least time between two of a node's batches of one kind, unless the first has been answered.
	leastGap = time.Millisecond
	// Once mostUnderWay of those are under way, the next waits for an answer, or for slowGap. So a log that takes seconds to
	// sync does not keep a verdict from its next write. Each batch ends within logPatience, which bounds their number.
	mostUnderWay = 4
	slowGap      = 500 * time.Millisecond
	// finishTime outlasts an election. A commit whose end is never reported waits for the next sweep of the verdicts.
	finishTime = 10 * time.Second
)

// batcher has the callers that come together share a request.
type batcher struct {
	mu       sync.Mutex
	next     *sharedRequest
	underWay int
	lastSent time.Time
	// These say that a timer will call flush, after the usual gap and after slowGap.
	timed, timedSlowly bool
}

type sharedRequest struct {
	Request
	done chan struct{}
	resp Response
	err  error
}

// share has add put a caller's part in a request that has yet to be sent, and returns the answer to all.
func (c *Client) share(ctx context.Context, b *batcher, add func(*Request)) (*Response, error) {
	c.combiner.Hold()
	shared := c.join(b, add)
	c.combiner.Release()
	return shared.await(ctx)
}

// join is [Client.share] that does not wait.
func (c *Client) join(b *batcher, add func(*Request)) *sharedRequest {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &sharedRequest{done: make(chan struct{})}
	}
	shared := b.next
	add(&shared.Request)
	c.flush(b)
	return shared
}

func (shared *sharedRequest) await(ctx context.Context) (*Response, error) {
	select {
	case <-shared.done:
		return &shared.resp, shared.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// flush sends the next request when it is due, and at a beat if there is a pace. The caller holds b.mu.
func (c *Client) flush(b *batcher) {
	if b.next != nil && !c.atBeat.Postpone() {
		c.flushNow(b)
	}
}

func (c *Client) flushAll() {
	for _, b := range [...]*batcher{&c.verdicts, &c.inquiries, &c.timestamps} {
		b.mu.Lock()
		c.flushNow(b)
		b.mu.Unlock()
	}
}

// flushNow sends the next request if it is due. The caller holds b.mu.
func (c *Client) flushNow(b *batcher) {
	if b.next == nil {
		return
	}
	gap, timed := time.Duration(c.batchEvery.Load()), &b.timed
	if b.underWay >= mostUnderWay {
		gap, timed = max(gap, slowGap), &b.timedSlowly
	} else if b.underWay > 0 {
		gap = max(gap, leastGap)
	}
	then := func(change func()) {
		b.mu.Lock()
		defer b.mu.Unlock()
		change()
		c.flush(b)
	}
	if early := gap - time.Since(b.lastSent); early > 0 {
		if !*timed {
			*timed = true
			time.AfterFunc(early, func() {
				c.combiner.Hold()
				defer c.combiner.Release()
				then(func() { *timed = false })
			})
		}
		return
	}
	shared := b.next
	b.next, b.underWay, b.lastSent = nil, b.underWay+1, time.Now()
	c.sendBatch(&shared.Request, func(resp Response, err error) {
		shared.resp, shared.err = resp, err
		if err == nil {
			c.noteBatch(&shared.Request, &shared.resp)
		}
		close(shared.done)
		then(func() { b.underWay-- })
	})
}

// sendBatch gives done what [Client.Call] would return, and never from within this call. The first try nearly always works, and needs no goroutine.
func (c *Client) sendBatch(req *Request, done func(Response, error)) {
	addr, began, patience := *c.leader.Load(), time.Now(), c.Patience()
	goOn := func(call func(context.Context, *Request) (Response, error)) {
		c.Workers.Go(func() {
			ctx, cancel := context.WithDeadline(context.Background(), began.Add(patience+searchTime))
			defer cancel()
			done(call(ctx, req))
		})
	}
	if local := c.local.Load() != nil; addr == "" || local {
		if local && req.awaitsLog() {
			patience = logPatience
		}
		goOn(c.Call)
		return
	}
	c.askThen(addr, req, func(resp Response, err error) {
		if err == nil && !resp.Elsewhere && resp.Result.Err == nil {
			done(resp, nil)
			return
		}
		first := &tried{addr, resp, err}
		goOn(func(ctx context.Context, req *Request) (Response, error) { return c.callAfter(ctx, req, *first) })
	})
}

// AskVerdict is [txn.Cluster.AskVerdict], except that it only names the catalog, in [Client.Revoked].
func (c *Client) AskVerdict(ctx context.Context, request meta.VerdictRequest) (_ meta.VerdictReply, repeated bool, _ error) {
	if err := ctx.Err(); err != nil {
		return meta.VerdictReply{}, false, fmt.Errorf("%w: %w", txn.ErrNotApplied, err)
	}
	var place int
	resp, err := c.share(ctx, &c.verdicts, func(r *Request) {
		place, r.VerdictRequests = len(r.VerdictRequests), append(r.VerdictRequests, request)
	})
	if refusal, is := errors.AsType[*base.Error](err); is && refusal.Code != base.OutcomeUnknown {
		err = fmt.Errorf("%w: %w", txn.ErrNotApplied, err)
	}
	if err != nil {
		return meta.VerdictReply{}, false, err
	}
	return resp.Result.VerdictReplies[place], resp.Repeated, nil
}

// Finish implements [txn.Cluster], but waits.
func (c *Client) Finish(ctx context.Context, commits []ranges.TxnID) {
	ctx, cancel := context.WithTimeout(ctx, finishTime)
	defer cancel()
	_, _ = c.Call(ctx, &Request{Finished: commits}) // see finishTime
}

// Inquire returns what the meta group knows of some attempts.
func (c *Client) Inquire(ctx context.Context, attempts []ranges.TxnID) (*ranges.Findings, error) {
	var place int
	resp, err := c.share(ctx, &c.inquiries, func(r *Request) { place, r.Inquiry = len(r.Inquiry), append(r.Inquiry, attempts...) })
	if err != nil {
		return nil, err
	}
	findings := *resp.Findings
	findings.Verdicts = findings.Verdicts[place:][:len(attempts)]
	return &findings, nil
}

// concernsVerdicts reports whether a request is answered by the log or by any replica's state, so that its leader need not be confirmed.
func (r *Request) concernsVerdicts() bool {
	return r.VerdictRequests != nil || r.Finished != nil || r.Inquiry != nil
}

// awaitsLog reports whether a request that is tried with a limit is answered only once it has been committed.
func (r *Request) awaitsLog() bool { return r.VerdictRequests != nil || r.Finished != nil }

// logVerdicts logs the verdicts on a batch of requests. It proposes under the oracle's lock, so that they are in the order of their timestamps.
func (l *Leader) logVerdicts(ctx context.Context, req *Request) (meta.Result, error) {
	l.oracleMu.Lock()
	first, err := l.issueLocked(ctx, len(req.VerdictRequests))
	if err != nil {
		l.oracleMu.Unlock()
		return meta.Result{}, err
	}
	await := l.submit(l.verdictBatch(req, first))
	l.oracleMu.Unlock()
	result, err := await(ctx)
	result.TS = first
	return result, err
}

// tryLogVerdicts is [Leader.serve] for a batch of requests, without a goroutine to wait for the log. It reports false if it would have to wait for the oracle.
func (l *Leader) tryLogVerdicts(req *Request, done func(Response)) bool {
	if req.VerdictRequests == nil || !l.oracleMu.TryLock() {
		return false
	}
	defer l.oracleMu.Unlock()
	first, ok := l.tryIssueLocked(len(req.VerdictRequests))
	if ok {
		l.submitThen(l.verdictBatch(req, first), func(result meta.Result, err error) {
			result.TS = first
			done(l.conclude(req, Response{Result: result}, err))
		})
	}
	return ok
}

// verdictBatch returns the command for a batch of requests. The caller holds the oracle's lock.
func (l *Leader) verdictBatch(req *Request, first base.Timestamp) []byte {
	verdictBatch := l.machine.NewVerdictBatch(l.oracle.Term, first, req.VerdictRequests)
	verdictBatch.Finished = req.Finished
	return statemachine.Encode(nil, &meta.Command{VerdictBatch: verdictBatch})
}
