package txn

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func (c *threeTables) sweep(horizon base.Time) error {
	return Sweep(c.t.Context(), c, []base.Span{base.TableSpan(1), base.TableSpan(2), base.TableSpan(3)}, horizon)
}

// leaveLastTableInDoubt commits a transaction, of whose outcome one range hears nothing.
func (c *threeTables) leaveLastTableInDoubt() {
	c.drop = func(command ranges.Command) bool { return command.Commit != nil && command.Key.Table() == 3 }
	_, err := c.commit("", c.ops...)
	must.Equal(c.t, "the code", base.CodeOf(err), base.OutcomeUnknown)
	c.drop = func(ranges.Command) bool { return false }
}

func TestASweepFailsWhileARangeMayNeedAVerdict(t *testing.T) {
	c := newThreeTables(t)
	must.Equal(t, "while an attempt could still arrive", c.sweep(c.now.Add(time.Second)), ErrRefused)
	c.leaveLastTableInDoubt()
	horizon := c.now.Add(time.Second)
	c.now = c.now.Add(time.Hour)
	must.Equal(t, "while a range is in doubt", c.sweep(horizon), ErrRefused)
	c.settleIn(c.tables...)
	c.wantLoggedInOthers()
	must.Equal(t, "once it knows", c.sweep(horizon), nil)
}

func TestAfterASweepNoEarlierAttemptIsPrepared(t *testing.T) {
	c := newThreeTables(t)
	var late ranges.Command
	c.drop = func(command ranges.Command) bool {
		if command.Prepare != nil {
			late = command
		}
		return true
	}
	_, _ = c.commit("", c.ops...) // nothing arrives
	c.drop = func(ranges.Command) bool { return false }
	horizon := c.now.Add(time.Second)
	c.now = c.now.Add(time.Hour)
	must.Do(c.sweep(horizon))
	must.Equal(t, "the answer to a prepare that was held up", c.network(late).Status, ranges.Stale)
}

type forgetful struct{ *threeTables }

func (forgetful) Arbitrate(context.Context, ranges.TxnID, base.Timestamp) (base.Timestamp, error) {
	return 0, ErrForgotten
}

// Only a range that was recovered from an old replica can be in doubt after a sweep.
func TestAnAttemptWhoseVerdictIsForgottenKeepsNoLock(t *testing.T) {
	c := newThreeTables(t)
	c.leaveLastTableInDoubt()
	orphans := c.tables[2].Orphans(math.MaxInt64, math.MaxInt64)
	must.Equal(t, "orphans", len(orphans), 1)
	must.Do(NewCoordinator(2, forgetful{c}).Settle(t.Context(), orphans[0], c))
	c.wantNothingKept(c.tables)
}
