package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

// Nodes share the oracle by spacing their requests. Otherwise a fast network would make every transaction
// a batch of its own, and the leader's packets would grow with the whole cluster's writes.
const (
	// A cluster of up to fewNodes does not space its requests, because the
	// transport already limits its links to no more than that under load.
	fewNodes = 16
	// A larger cluster keeps to easyBatches requests a second in all, as long as
	// the gap between a node's requests is short enough to pass during a prepare.
	easyBatches = 8_000
	easyGap     = 8 * time.Millisecond
	// No cluster exceeds mostBatches requests a second, however long that makes the gap.
	mostBatches = 20_000
)

// searchTime is how much longer than one try the wait for a batch of timestamps may be. Its callers hold locks, and will ask again.
const searchTime = 100 * time.Millisecond

// ShareOracle tells the client how many nodes ask for timestamps.
func (c *Client) ShareOracle(nodes int) { c.batchEvery.Store(int64(batchGap(nodes))) }

// batchGap returns the least time between two of one node's requests.
func batchGap(nodes int) time.Duration {
	if nodes <= fewNodes {
		return 0
	}
	all := time.Duration(nodes) * time.Second
	return max(min(all/easyBatches, easyGap), all/mostBatches)
}

// QuestionGap returns the least time between two of one node's questions to a voter of the meta group, which every node's reads ask.
func QuestionGap(nodes int) time.Duration {
	if nodes <= fewNodes {
		return 0
	}
	return time.Duration(nodes) * time.Second / mostBatches
}

// LastTimestamp returns the last timestamp that this node was given, or zero.
func (c *Client) LastTimestamp() base.Timestamp { return base.Timestamp(c.last.Load()) }

// Revoked returns the [Response.Revoked] of the last batch that was answered.
func (c *Client) Revoked() meta.CatalogVersion { return meta.CatalogVersion(c.revoked.Load()) }

// Logged returns the [Response.Logged] of the last batch that was answered.
func (c *Client) Logged() base.Time { return base.Time(c.logged.Load()) }

// AskTimestamp asks for a timestamp above all that were issued before the call. It does the work of [Client.AskRevocations] too.
func (c *Client) AskTimestamp() txn.PendingTimestamp {
	var place int
	shared := c.join(&c.timestamps, func(r *Request) { place, r.Timestamps = r.Timestamps, r.Timestamps+1 })
	return func(ctx context.Context) (base.Timestamp, error) {
		resp, err := shared.await(ctx)
		if err != nil {
			return 0, fmt.Errorf("wait for a timestamp: %w", err)
		}
		return resp.Result.TS + base.Timestamp(place), nil
	}
}

// AskRevocations returns a wait, after which [Client.Revoked] covers every deletion that was made before the call.
func (c *Client) AskRevocations() func(context.Context) error {
	shared := c.join(&c.timestamps, func(r *Request) { r.Revocations = true })
	return func(ctx context.Context) error {
		_, err := shared.await(ctx)
		return err
	}
}

// noteBatch keeps what the answer to a batch says of the time, the catalog and the timestamps.
func (c *Client) noteBatch(req *Request, resp *Response) {
	raise(&c.revoked, uint64(resp.Revoked))
	raise(&c.logged, uint64(resp.Logged))
	if issued := req.Timestamps + len(req.VerdictRequests); issued > 0 {
		c.last.Store(uint64(resp.Result.TS) + uint64(issued) - 1)
	}
}

// raise is for answers that may come in any order.
func raise(n *atomic.Uint64, to uint64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); {
		old = n.Load()
	}
}

// issue returns the first of n timestamps. The caller has confirmed that it leads.
func (l *Leader) issue(ctx context.Context, n int) (base.Timestamp, error) {
	l.oracleMu.Lock()
	defer l.oracleMu.Unlock()
	return l.issueLocked(ctx, n)
}

func (l *Leader) issueLocked(ctx context.Context, n int) (base.Timestamp, error) {
	for {
		if first, ok := l.tryIssueLocked(n); ok {
			return first, nil
		}
		if _, err := l.propose(ctx, &meta.Command{RaiseCeiling: true}); err != nil || !l.leads() {
			return 0, errDeposed
		}
	}
}

// tryIssueLocked reports false if the ceiling must be raised first.
func (l *Leader) tryIssueLocked(n int) (base.Timestamp, bool) {
	l.replica.Requests.Add("", 1) // so that the planner gives this node fewer ranges to lead
	return l.oracle.Issue(l.machine.Window(), n)
}
