package txn

import (
	"math"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAnUndatedCopyIsNotAppliedAgainAfterDays(t *testing.T) {
	c := newCluster(t)
	req := Request{Ops: transfer, Repeat: "r", Undated: true}
	first := must.Get(c.Commit(t.Context(), req))
	c.Tidy(0)
	c.now = c.now.Add(72 * time.Hour)
	c.deadline = c.now.Add(time.Second)
	known.Bug(t, "undated-late-copy", func() error {
		if again, err := c.Commit(t.Context(), req); err != nil || again == first {
			return err
		}
		c.wantBalances("1,40 9,160")
		return known.Broken("one transfer of 30 has moved 60")
	})
}

// settleIn does a keeper's round for some ranges. It fails for as long as it needs one that is lost.
func (c *threeTables) settleIn(tables ...*ranges.Range) {
	c.deadline = c.now.Add(fullPatience)
	for _, r := range tables {
		for _, o := range r.Orphans(math.MaxInt64, math.MaxInt64) {
			_ = c.Settle(c.t.Context(), o, c)
		}
	}
}

func inFirstTable(command ranges.Command) bool { return command.Key.Table() == 1 }

func TestALostAnchorTearsNoTransactionInOtherTables(t *testing.T) {
	c := newThreeTables(t)
	c.drop = func(command ranges.Command) bool { return command.Commit != nil && command.Key.Table() == 2 }
	_, err := c.commit("", c.ops...)
	must.Equal(t, "the code", base.CodeOf(err), base.OutcomeUnknown)
	c.settleIn(c.tables[2])

	c.drop, c.purged = inFirstTable, 1
	c.settleIn(c.tables[1:]...)
	known.Bug(t, "lost-range-tears-other-tables", func() error {
		has := func(op Op) bool { return len(ranges.Current(c.buffer.Get, op.Key).Row) > 0 }
		if second, third := has(c.ops[1]), has(c.ops[2]); second != third {
			return known.Broken("the second table has its row: %t, and the third: %t", second, third)
		}
		return nil
	})
}

func TestALostAnchorLeavesNoLockInOtherTables(t *testing.T) {
	c := newThreeTables(t)
	lost := false
	c.drop = func(command ranges.Command) bool {
		lost = lost || command.Decide != nil
		return lost && inFirstTable(command)
	}
	_, err := c.commit("", c.ops...)
	must.Equal(t, "the code", base.CodeOf(err), base.OutcomeUnknown)
	c.now = c.now.Add(time.Hour)
	c.settleIn(c.tables[1:]...)
	known.Bug(t, "lost-range-tears-other-tables", func() error {
		if c.tables[1].Report().InFlight {
			return known.Broken("an hour later, a healthy table's row is still locked")
		}
		return nil
	})
}

func TestAnAddBehindANewlyStalledHolderGetsADefiniteAnswer(t *testing.T) {
	c := newCluster(t)
	writes, _ := fold([]Op{add(away, 1)})
	holder := ranges.Command{Key: key(away), Now: c.now, Prepare: &ranges.Prepare{Txn: c.begin(), Anchor: key(anchor), Writes: writes}}
	must.Equal(t, "the holder's status", c.apply(holder).Status, ranges.OK)
	c.network = func(command ranges.Command) Reply {
		if result, ok := c.rangeOf(command.Key).Apply(1, statemachine.Encode(nil, &command)).Reply.(*ranges.Result); ok {
			return Reply{Result: *result}
		}
		return Reply{Err: errLost} // the range keeps its answer until the holder is decided
	}
	known.Bug(t, "hot-key-504", func() error {
		c.deadline = c.now.Add(10 * time.Second)
		_, err := c.Commit(t.Context(), Request{Ops: []Op{add(away, 1)}, LockWait: 3 * time.Second})
		switch base.CodeOf(err) {
		case base.OutcomeUnknown:
			return known.Broken("the add gets: %v", err)
		case base.Busy:
			return nil
		}
		return err
	})
}
