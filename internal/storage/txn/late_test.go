package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestALateCopyIsNotAppliedAgain(t *testing.T) {
	for balances, ops := range map[string][]Op{"1,70 9,130": transfer, "1,70 9,100": transfer[:1]} {
		c := newCluster(t)
		req := Request{Ops: ops, Repeat: "r", Expires: c.now.Add(base.RequestLifetime)}
		must.Get(c.Commit(t.Context(), req))
		c.now = c.now.Add(time.Hour)
		c.deadline = c.now.Add(time.Second)
		_, err := c.Commit(t.Context(), req)
		must.Equal(t, "the late copy's answer", base.CodeOf(err), base.Conflict)
		c.wantBalances(balances)
		c.wantNothingInFlight()
	}
}

func TestALateCopyThatHasNoDateGetsTheFirstOutcome(t *testing.T) {
	for balances, ops := range map[string][]Op{"1,70 9,130": transfer, "1,70 9,100": transfer[:1]} {
		c := newCluster(t)
		req := Request{Ops: ops, Repeat: "r", Undated: true}
		first := must.Get(c.Commit(t.Context(), req))
		c.Tidy(0)
		c.now = c.now.Add(20 * time.Hour)
		c.deadline = c.now.Add(time.Second)
		must.Equal(t, "the late copy's timestamp", must.Get(c.Commit(t.Context(), req)), first)
		c.wantBalances(balances)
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
