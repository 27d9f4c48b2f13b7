package txn

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestALateDuplicateIsNotAppliedAgain(t *testing.T) {
	for balances, ops := range map[string][]Op{"1,70 9,130": transfer, "1,70 9,100": transfer[:1]} {
		c := newCluster(t)
		req := Request{Ops: ops, Repeat: "r", Expires: c.now.Add(base.RequestLifetime)}
		must.Get(c.Commit(t.Context(), req))
		c.now = c.now.Add(time.Hour)
		c.deadline = c.now.Add(time.Second)
		_, err := c.Commit(t.Context(), req)
		must.Equal(t, "the late duplicate's answer", base.CodeOf(err), base.Conflict)
		c.wantBalances(balances)
		c.wantNothingInFlight()
	}
}

func TestARangeWhoseClockIsAheadStillCommits(t *testing.T) {
	for balances, ops := range map[string][]Op{"1,70 9,130": transfer, "1,70 9,100": transfer[:1]} {
		c := newCluster(t)
		c.now = 1
		c.apply(ranges.Command{Key: key(anchor), Now: base.Time(24 * time.Hour)})
		must.Get(c.commit("r", ops...))
		c.wantBalances(balances)
	}
}

// thawed is a cluster as a node sees it whose clock has stood still, until the meta leader tells it the time.
type thawed struct{ *cluster }

func (c thawed) AskTimestamp() PendingTimestamp {
	pending := c.cluster.AskTimestamp()
	return func(ctx context.Context) (base.Timestamp, error) {
		c.now = max(c.now, c.meta.Logged())
		return pending(ctx)
	}
}

func TestANodeThatWasFrozenAppliesNoDuplicateAgain(t *testing.T) {
	failing := []Op{add(anchor, -30), add(away+1, 30)}
	for name, ops := range map[string][]Op{"in two phases": transfer, "in one": transfer[:1], "that fails": failing} {
		c := newCluster(t)
		truth := c.now.Add(time.Hour)
		c.Coordinator = NewCoordinator(1, thawed{c})
		c.tellMeta(meta.Command{Now: truth})
		if name != "that fails" { // the ranges have dropped its first outcome
			c.apply(ranges.Command{Key: key(anchor), Now: truth})
			c.apply(ranges.Command{Key: key(away), Now: truth})
		}
		c.deadline = truth.Add(time.Second)
		_, err := c.Commit(t.Context(), Request{Ops: ops, Repeat: "r", Expires: c.now.Add(base.RequestLifetime)})
		must.Equal(t, "the answer to one "+name, base.CodeOf(err), base.Conflict)
		c.wantBalances("1,100 9,100")
	}
}
