package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/format/stream"
)

const txnPath = "/v1/txn"

// commitRoom bounds the commits that a client has under way at one node, to what its stream or its kept connections carry.
// The others wait in the order in which they came. If each opened a connection instead, then in an overload
// both ends would spend their CPU on connections and refusals.
type commitRoom struct {
	streamed, plain *semaphore.Weighted
	usual           atomic.Int64 // how long commits have lately taken, in nanoseconds
}

func newCommitRoom() *commitRoom {
	return &commitRoom{streamed: semaphore.NewWeighted(stream.MaxCalls - keptForReads), plain: semaphore.NewWeighted(idleConnsPerNode)}
}

// enter waits for room for one commit, and returns the semaphore that the caller must release. It gives up at until, or once too little of ctx is left for a commit.
// In a standing queue every commit would otherwise be sent just before its deadline, and none would be answered in time.
func (r *commitRoom) enter(ctx context.Context, streamed bool, until time.Time) (taken *semaphore.Weighted, waited, ok bool) {
	if taken = r.plain; streamed {
		taken = r.streamed
	}
	if taken.TryAcquire(1) {
		return taken, false, true
	}
	deadline, limited := ctx.Deadline()
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	if taken.Acquire(ctx, 1) != nil {
		return nil, true, false
	}
	if limited && time.Until(deadline) < 2*time.Duration(r.usual.Load()) {
		taken.Release(1)
		return nil, true, false
	}
	return taken, true, true
}

// attemptInTurn is [Client.attempt] once there is room for it. Only commits need any.
func (c *Client) attemptInTurn(ctx context.Context, n *node, call *call, retry *retrier) ([]byte, *failure) {
	if call.path != txnPath {
		return c.attempt(ctx, n, call, retry)
	}
	taken, waited, ok := n.room.enter(ctx, c.useStreams && n.own.Load(), retry.since.Add(c.retryFor))
	if !ok {
		return nil, &failure{code: Busy, err: &Error{Code: Busy, Message: fmt.Sprintf("too many of this client's transactions are waiting for %s", n.url.Host)}}
	}
	defer taken.Release(1)
	if waited && !n.up.Load() && c.nodes.hasOther([]*node{n}) {
		return nil, &failure{code: Unavailable, transient: true, err: &Error{Code: Unavailable, Message: n.url.Host + " stopped answering while the transaction waited for it"}}
	}
	if call.tooLate() {
		return nil, &failure{code: OutcomeUnknown, uncertain: true, err: errTooLate}
	}
	began := time.Now()
	call.doubt.send()
	body, f := c.attempt(ctx, n, call, retry)
	call.settled = f == nil || f.settles
	call.doubt.land(call.settled || f.uncertain)
	if usual := n.room.usual.Load(); f == nil {
		n.room.usual.Store(usual + (int64(time.Since(began))-usual)/16)
	}
	return body, f
}
