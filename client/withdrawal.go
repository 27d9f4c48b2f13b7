package client

import (
	"context"
	"slices"
	"time"
)

// A commit that a backlog holds up should end with its outcome or a refusal, and not in doubt. A node answers a commit on a stream
// even once that is cancelled: it refuses one that is waiting, and finishes an attempt that has begun. So the client cancels
// a little before the caller's deadline, and still takes the answers to attempts that it has given up.
const (
	// The last one in withdrawalShare of a commit's time is kept for that answer, up to longestWithdrawal.
	withdrawalShare   = 5
	longestWithdrawal = 2 * time.Second
)

// lastCall returns when a commit that begins now should be withdrawn. That is zero if it has no deadline, or too near a one for a queue to matter.
func lastCall(ctx context.Context) time.Time {
	deadline, limited := ctx.Deadline()
	if !limited || time.Until(deadline) < longGap {
		return time.Time{}
	}
	return deadline.Add(-min(time.Until(deadline)/withdrawalShare, longestWithdrawal))
}

// isWithdrawn reports whether it is too late for a commit to join a backlog. One that is in doubt has nothing to lose.
func (call *call) isWithdrawn() bool {
	return !call.lastCall.IsZero() && !time.Now().Before(call.lastCall) && !call.openCommit.isReached()
}

// unheard is an attempt at a commit that was given up on a stream. It counts as flying until its answer comes, or its call ends.
type unheard struct {
	node *node
	done <-chan streamAnswer
}

// hearLate takes in the answers that have come to attempts that were given up. It returns the one that has settled the call, if any has.
func (c *Client) hearLate(call *call) (body []byte, f *failure) {
	call.unheard = slices.DeleteFunc(call.unheard, func(u unheard) bool {
		if call.settled || len(u.done) == 0 {
			return false
		}
		answer := <-u.done
		if resp, err := answer.response(); err != nil { //nolint:bodyclose // it is in memory
			f = linkFailure(u.node, err)
		} else {
			body, f = c.takeAnswer(u.node, call, resp)
		}
		call.land(f)
		return true
	})
	return body, f
}

// land notes how an attempt at a commit has ended.
func (call *call) land(f *failure) {
	call.settled = f == nil || f.settles
	call.openCommit.land(call.settled || f.uncertain)
}

// doCommit is [Client.do] for a commit. The attempts that are still unanswered at its end are left to the call's [openCommit].
func (c *Client) doCommit(ctx context.Context, call *call) error {
	call.lastCall = lastCall(ctx)
	_, err := c.do(ctx, call)
	if !call.settled {
		if _, f := c.hearLate(call); call.settled && f == nil {
			err = nil
		} else if call.settled {
			err = f.err
		}
	}
	for range call.unheard {
		call.openCommit.land(true)
	}
	return err
}
