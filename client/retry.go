package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// nodesPerRound is how many nodes are tried at once before any waiting.
	nodesPerRound = 3
	firstBackoff  = 10 * time.Millisecond
	lastBackoff   = 250 * time.Millisecond
	// Once an outage outlasts any election, the waits grow with it, up to longBackoff.
	longBackoff = 5 * time.Second
)

// retrier paces the attempts of one call and moves them between nodes.
type retrier struct {
	client   *Client
	since    time.Time // from when its time for retries counts
	picked   time.Time // when its last attempt began
	hangs    int       // attempts whose time was not counted
	silences int       // attempts that were given up for want of an answer
	stalled  bool      // a connection has been replaced for that
	failed   []*node   // in this round
	unusable []*node   // the given nodes whose scheme or certificate cannot work
	backoff  time.Duration
	budgeted bool  // it reads or commits rows
	repeats  int   // that the budget has let through
	needed   bool  // its last repeat was made for more than impatience
	served   int64 // by the node of its last attempt, when that began or last stayed with it
}

func (c *Client) newRetrier() retrier { return retrier{client: c, since: time.Now()} }

func (r *retrier) pick(preferred *node) *node {
	n := r.client.nodes.pick(preferred, r.failed)
	r.picked, r.served = time.Now(), n.served.Load()
	return n
}

// onlyBusy reports whether the node of the last attempt has served other calls since that began.
func (r *retrier) onlyBusy(n *node) bool { return r.budgeted && n.served.Load() != r.served }

// staysWith reports whether a late call should go on waiting for a node. It should if that has served others since it was last asked, and no better node is known.
// Through any other node it would reach the same leader at several times the cost, and take the room of that node's own calls. An overload would then spread, and feed itself.
func (r *retrier) staysWith(n *node, call *call) bool {
	leader := call.table.leader(call.key)
	misrouted := leader != nil && leader != n && leader.up.Load()
	if misrouted || !r.onlyBusy(n) || time.Since(r.since) >= r.client.retryFor {
		return false
	}
	r.served = n.served.Load()
	return true
}

// stretch doubles a time limit each time that it runs out, so that slow links and nodes get through in the end.
func (r *retrier) stretch(limit time.Duration) time.Duration { return limit << min(r.silences, 6) }

// next waits until another attempt is due, or returns the error that ends the call.
func (r *retrier) next(ctx context.Context, n *node, f *failure) error {
	if ctx.Err() != nil {
		return ended(ctx)
	}
	// The calls of a busy node would reach it all the same through the others, and cost more.
	impatient := errors.Is(f.err, errSilent) && r.onlyBusy(n)
	r.needed = !impatient
	if f.code == "" && !impatient {
		r.client.nodes.suspect(n)
	}
	// Seen from behind a proxy, a node's own address may belong to something else. So only
	// a node that the caller named is believed when it refuses the key or a signed URL.
	stranger := !n.given && (f.disowned || f.code == "" && !f.transient)
	if stranger {
		n.quarantine()
	} else if !f.transient && (f.code != "" || !r.mayBeThisNodeAlone(n)) {
		return f.err
	}

	if errors.Is(f.err, errSilent) {
		r.silences++
	}
	// One hung node behind a load balancer would use up all of the time, while the others are sound.
	if errors.Is(f.err, errHung) && r.hangs < nodesPerRound-1 {
		r.since, r.hangs = r.since.Add(time.Since(r.picked)), r.hangs+1
	}
	wait, err := r.wait(n, f), f.err
	if !r.client.nodes.contacted() {
		err = fmt.Errorf("%w; %w", err, ErrNoContact)
	}
	if elapsed := time.Since(r.since); elapsed+wait > r.client.retryFor && !stranger {
		return gaveUp(elapsed, err)
	}
	if r.client.onRetry != nil {
		r.client.onRetry(err, wait)
	}
	if r.client.onStall != nil {
		r.client.onStall(err, time.Since(r.since)+wait)
	}
	r.pause(ctx, wait, f)
	if ctx.Err() != nil {
		return fmt.Errorf("%w, after: %w", ended(ctx), err)
	}
	return nil
}

// pause also waits for the budget.
func (r *retrier) pause(ctx context.Context, least time.Duration, f *failure) {
	if wait.For(ctx, least) == nil && r.budgeted {
		limit := r.client.retryFor - time.Since(r.since)
		if f.code != Busy { // refusing a backlog again and again would take all of a busy cluster's time
			limit = min(limit, holdAfter(r.repeats))
		}
		r.client.budget.spend(ctx, limit)
		r.repeats++
	}
}

// mayBeThisNodeAlone notes that n has a scheme or a certificate that cannot work. That is the caller's mistake only if it is so at every given URL.
func (r *retrier) mayBeThisNodeAlone(n *node) bool {
	if !slices.Contains(r.unusable, n) {
		r.unusable = append(r.unusable, n)
	}
	return len(r.unusable) < r.client.nodes.given
}

// wait returns the pause after a failure. The Retry-After of a 503 applies to one
// node, so a few others are tried first. That of a 429 applies to the whole cluster.
func (r *retrier) wait(n *node, f *failure) time.Duration {
	r.failed = append(r.failed, n)
	if f.code != Busy && f.code != Conflict && len(r.failed) < nodesPerRound && r.client.nodes.hasOther(r.failed) {
		return 0
	}
	r.failed = r.failed[:0]
	r.backoff = min(max(2*r.backoff, firstBackoff), max(lastBackoff, time.Since(r.since)/20), longBackoff)
	return max(f.retryAfter, r.backoff/2) + rand.N(r.backoff/2)
}
