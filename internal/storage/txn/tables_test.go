package txn

import (
	"math"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// threeTables is a cluster whose tables have one range each. A transaction puts a row in each, and is decided in the first.
type threeTables struct {
	*cluster
	tables []*ranges.Range
	ops    []Op
	drop   func(ranges.Command) bool
}

func newThreeTables(t *testing.T) *threeTables {
	c := &threeTables{cluster: newCluster(t), drop: func(ranges.Command) bool { return false }}
	c.Coordinator = NewCoordinator(1, c)
	for id := base.TableID(1); id <= 3; id++ {
		state := ranges.EmptyState(base.Descriptor{Span: base.TableSpan(id)}, table.Definition(), 1<<20)
		op := put(5, 5)
		op.Key = base.RowKey(id, op.Key.PrimaryKey())
		c.tables, c.ops = append(c.tables, must.Get(ranges.Open(state, c.buffer))), append(c.ops, op)
	}
	c.network = func(command ranges.Command) Reply {
		r, encoded := c.tables[command.Key.Table()-1], statemachine.Encode(nil, &command)
		if c.drop(command) {
			return Reply{Err: errLost}
		}
		out, previewed := r.Preview(encoded)
		if !previewed {
			out = r.Apply(1, encoded)
		}
		return Reply{Result: *out.Reply.(*ranges.Result)}
	}
	return c
}

func (*threeTables) Locate(key base.Key) base.Span { return base.TableSpan(key.Table()) }

func (c *threeTables) wantLoggedInOthers() {
	c.t.Helper()
	for _, op := range c.ops[1:] {
		must.Equal(c.t, "the row", ranges.Current(c.buffer.Get, op.Key).Row, op.Row)
	}
}

func (c *threeTables) wantNothingKept(tables []*ranges.Range) {
	c.t.Helper()
	c.Tidy(0)
	for _, r := range tables {
		must.Equal(c.t, "something is in flight", r.Report().InFlight, false)
	}
}

func TestACommitIsInTheLogsOfOtherTablesBeforeItIsAnswered(t *testing.T) {
	c := newThreeTables(t)
	c.silent = true // nothing that is sent in the background arrives
	must.Get(c.commit("", c.ops...))
	c.wantLoggedInOthers()
	c.wantNothingKept(c.tables)
}

func TestAWitnessFinishesACommitWhoseAnchorIsLost(t *testing.T) {
	c := newThreeTables(t)
	c.drop = func(command ranges.Command) bool { return command.Commit != nil && command.Key.Table() == 3 }
	_, err := c.commit("", c.ops...)
	must.Equal(t, "the code", base.CodeOf(err), base.OutcomeUnknown)

	c.drop = func(command ranges.Command) bool { return command.Key.Table() == 1 }
	c.deadline = c.now.Add(fullPatience)
	for _, purged := range []base.TableID{0, 1} {
		c.purged = purged
		for _, r := range c.tables[1:] {
			for _, o := range r.Orphans(math.MaxInt64, math.MaxInt64) {
				_ = c.Settle(t.Context(), o, c) // it fails for as long as it needs the lost range
			}
		}
		c.wantLoggedInOthers()
	}
	c.wantNothingKept(c.tables[1:])
}

func TestAWitnessThatIsDownIsWaitedForOnceTheAnchorHasGone(t *testing.T) {
	for _, witnessed := range []bool{true, false} {
		c := newThreeTables(t)
		c.drop = func(command ranges.Command) bool {
			return command.Commit != nil && (command.Key.Table() == 3 || !witnessed)
		}
		_, err := c.commit("", c.ops...)
		must.Equal(t, "the code", base.CodeOf(err), base.OutcomeUnknown)

		c.purged = 1
		for _, down := range []base.TableID{2, 1} { // the tables up to this one
			c.drop = func(command ranges.Command) bool { return command.Key.Table() <= down }
			c.deadline = c.now.Add(fullPatience)
			orphans := c.tables[2].Orphans(math.MaxInt64, math.MaxInt64)
			must.Equal(t, "attempts in doubt", len(orphans), 1)
			must.Equal(t, "it was settled", c.Settle(t.Context(), orphans[0], c) == nil, down == 1)
		}
		if witnessed {
			c.wantLoggedInOthers()
			continue
		}
		c.wantNothingKept(c.tables[1:])
		for _, op := range c.ops[1:] {
			must.Equal(t, "the length of the row", len(ranges.Current(c.buffer.Get, op.Key).Row), 0)
		}
	}
}
