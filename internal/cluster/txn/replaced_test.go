package txn

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// In these tests the third table replaces the first.

func (c *threeTables) commitAfterSwap(ops ...Op) (base.Timestamp, error) {
	c.deadline = c.now.Add(fullPatience)
	return c.Commit(c.t.Context(), Request{Ops: ops, Repeat: "r", FormerKeys: func(key base.Key) []base.Key {
		if key.Table() != 3 {
			return nil
		}
		return []base.Key{base.RowKey(1, key.PrimaryKey())}
	}})
}

func TestARepeatAfterASwapGetsItsFirstOutcome(t *testing.T) {
	for _, joint := range []bool{false, true} {
		c := newThreeTables(t)
		var others []Op
		if joint {
			others = c.ops[1:2]
		}
		first := must.Get(c.commit("r", slices.Concat(c.ops[:1], others)...))
		c.Post(ranges.Command{Key: c.ops[0].Key, Close: true})
		must.Equal(t, "the repeat's timestamp", must.Get(c.commitAfterSwap(slices.Concat(c.ops[2:], others)...)), first)
		must.Equal(t, "the new table has its row", c.has(c.ops[2]), false)
	}
}

func TestAFailureFromBeforeASwapStands(t *testing.T) {
	c := newThreeTables(t)
	c.ops[0].IfVersion = new(base.Timestamp(7))
	_, err := c.commit("r", c.ops[0])
	must.Equal(t, "the first answer", base.CodeOf(err), base.ConditionFailed)
	_, err = c.commitAfterSwap(c.ops[2])
	must.Equal(t, "the repeat's answer, and its row", []any{base.CodeOf(err), c.has(c.ops[2])}, []any{base.ConditionFailed, false})
}

func TestADuplicateThatIsStillOnItsWayCannotCommitInTheOldTable(t *testing.T) {
	c := newThreeTables(t)
	first := must.Get(c.commitAfterSwap(c.ops[2]))
	_, err := c.commit("r", c.ops[0])
	must.Equal(t, "its answer, and its row", []any{base.CodeOf(err), c.has(c.ops[0])}, []any{base.TableNotFound, false})
	must.Equal(t, "the next repeat's timestamp", must.Get(c.commitAfterSwap(c.ops[2])), first)
}

// A node that has not heard of the swap judges a condition by the old rows.
func TestAConditionOnReplacedRowsSettlesNothing(t *testing.T) {
	c := newThreeTables(t)
	c.ops[0].IfVersion, c.deadline = new(base.Timestamp(7)), c.now.Add(fullPatience)
	_, err := c.Commit(t.Context(), Request{Ops: c.ops[:2], Repeat: "r", Check: func(base.TableID) error { return errReplaced }})
	must.Equal(t, "its answer", base.CodeOf(err), base.TableNotFound)
	must.Get(c.commitAfterSwap(c.ops[2], c.ops[1]))
}

func TestATransactionWaitsForTheOldRangeThatMayKnowIt(t *testing.T) {
	c := newThreeTables(t)
	c.drop = inFirstTable
	_, err := c.commitAfterSwap(c.ops[2])
	must.Equal(t, "its answer, and its row", []any{base.CodeOf(err), c.has(c.ops[2])}, []any{base.Unavailable, false})
}

// countedRounds counts how often a coordinator waits for ranges.
type countedRounds struct {
	*threeTables
	rounds int
}

func (c *countedRounds) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []Reply {
	c.rounds++
	return c.threeTables.Send(ctx, patience, commands...)
}

// Here the second table has replaced the first, and the third the second.
func TestAllReplacedTablesAreAskedInOneRound(t *testing.T) {
	c := &countedRounds{threeTables: newThreeTables(t)}
	first := must.Get(c.commit("repeat", c.ops[1]))
	commit := func(repeat string) base.Timestamp {
		former := func(base.Key) []base.Key { return []base.Key{c.ops[0].Key, c.ops[1].Key} }
		return must.Get(NewCoordinator(1, c).Commit(t.Context(), Request{Ops: c.ops[2:], Repeat: repeat, FormerKeys: former}))
	}
	must.Equal(t, "a repeat's timestamp, and its row", []any{commit("repeat"), c.has(c.ops[2])}, []any{first, false})
	c.rounds = 0
	commit("new")
	must.Equal(t, "a new transaction's rounds", c.rounds, 2)
}
