package txn

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func (c *threeTables) commitRefused(ops ...Op) (base.Timestamp, error) {
	c.deadline = c.now.Add(fullPatience)
	return c.Commit(c.t.Context(), Request{Ops: ops, Repeat: "r", Refusal: &Refusal{Err: base.Errorf(base.BadRequest, "unknown column")}})
}

func TestARefusalLeavesNoRowNoLockAndNoOutcome(t *testing.T) {
	c := newThreeTables(t)
	_, err := c.commitRefused(c.ops...)
	must.Equal(t, "its answer, and its row", []any{base.CodeOf(err), c.has(c.ops[0])}, []any{base.BadRequest, false})
	c.wantNothingKept(c.tables)
	must.Get(c.commit("r", c.ops...))
}

func TestARefusalWaitsForADuplicateThatIsDecidedAndNotYetLogged(t *testing.T) {
	c := newThreeTables(t)
	c.drop = func(command ranges.Command) bool { return command.Commit != nil }
	_, err := c.commit("r", c.ops...)
	must.Equal(t, "the first answer", base.CodeOf(err), base.OutcomeUnknown)
	_, err = c.commitRefused(c.ops[1:]...)
	must.Equal(t, "the answer meanwhile", base.CodeOf(err), base.Conflict)

	c.drop = func(ranges.Command) bool { return false }
	c.settleIn(c.tables...)
	must.Equal(t, "the timestamp", must.Get(c.commitRefused(c.ops[1:]...)), ranges.Current(c.buffer.Get, c.ops[0].Key).TS)
}

func TestADuplicateThatWasReadByEarlierColumnsCannotCommitAfterARefusal(t *testing.T) {
	c := newThreeTables(t)
	later := c.ops[0]
	later.Table = must.Get(table.Alter(schema.Change{Add: []schema.Column{{Name: "memo", Type: schema.Bool, Nullable: true}}}))
	_, err := c.commitRefused(later)
	must.Equal(t, "the refusal", base.CodeOf(err), base.BadRequest)
	_, err = c.commit("r", c.ops[0])
	must.Equal(t, "the duplicate's answer, and its row", []any{err, c.has(c.ops[0])}, []any{base.ErrColumnsChanged, false})
}

func TestACommandThatNoReplicaCanTakeIsNotTriedUntilTheDeadline(t *testing.T) {
	for tables := 1; tables <= 2; tables++ {
		c, sent := newThreeTables(t), 0
		c.network = func(ranges.Command) Reply {
			sent++
			return Reply{Err: &UnfitError{base.Errorf(base.TooLarge, "it is too large")}}
		}
		_, err := c.commit("r", c.ops[:tables]...)
		must.Equal(t, "the answer, and the commands", []any{base.CodeOf(err), sent}, []any{base.TooLarge, 2})
	}
}
