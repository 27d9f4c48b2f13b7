package txn

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// threeTables is a cluster whose tables have one range each. A transaction puts a row in each.
type threeTables struct {
	*cluster
	tables []*ranges.Range
	ops    []Op
	drop   func(ranges.Command) bool
	// metaDown, if set, says whether the meta group is out of reach.
	metaDown func() bool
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
		return c.answer(r, out)
	}
	c.verdictBatch = func(request meta.VerdictRequest) (meta.VerdictReply, error) {
		if c.metaDown != nil && c.metaDown() {
			return meta.VerdictReply{}, errLost
		}
		if verdict := c.hear(request); c.metaDown == nil || !c.metaDown() {
			return verdict, nil
		}
		return meta.VerdictReply{}, errLost
	}
	return c
}

func (*threeTables) Locate(key base.Key) base.Span { return base.TableSpan(key.Table()) }

// settleIn does a keeper's round for some ranges.
func (c *threeTables) settleIn(tables ...*ranges.Range) {
	c.deadline = c.now.Add(fullPatience)
	for _, r := range tables {
		for _, o := range r.Orphans(math.MaxInt64, math.MaxInt64) {
			_ = c.Settle(c.t.Context(), o, c) // the tests look at what it left
		}
	}
}

func (c *threeTables) has(op Op) bool { return len(ranges.Current(c.buffer.Get, op.Key).Row) > 0 }

func inFirstTable(command ranges.Command) bool { return command.Key.Table() == 1 }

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

func TestACommitThatWasAnsweredOutlivesItsCoordinatorAndItsAnchor(t *testing.T) {
	c := newThreeTables(t)
	c.silent = true // nothing that is sent in the background arrives
	must.Get(c.commit("", c.ops...))
	c.drop = inFirstTable
	for _, r := range c.tables {
		r.NewTerm()
	}
	c.settleIn(c.tables[1:]...)
	c.wantLoggedInOthers()
	c.wantNothingKept(c.tables[1:])
}

func TestALostAnchorTearsNoTransactionInOtherTables(t *testing.T) {
	for untold := base.TableID(2); untold <= 3; untold++ {
		c := newThreeTables(t)
		c.drop = func(command ranges.Command) bool { return command.Commit != nil && command.Key.Table() == untold }
		_, err := c.commit("", c.ops...)
		must.Equal(t, "the code", base.CodeOf(err), base.OutcomeUnknown)
		c.settleIn(c.tables[2])

		c.drop, c.purged = inFirstTable, 1
		c.settleIn(c.tables[1:]...)
		c.wantLoggedInOthers()
		c.wantNothingKept(c.tables[1:])
	}
}

func TestALostAnchorLeavesNoLockInOtherTables(t *testing.T) {
	c := newThreeTables(t)
	prepares := 0
	c.drop = func(command ranges.Command) bool {
		if command.Prepare != nil {
			prepares++
			return false
		}
		return inFirstTable(command)
	}
	_, err := c.commit("", c.ops...)
	must.Equal(t, "the code, and the prepares", []any{base.CodeOf(err), prepares}, []any{base.OutcomeUnknown, 3})
	c.settleIn(c.tables[1:]...)
	c.wantNothingKept(c.tables[1:])
	must.Equal(t, "the third table has its row", c.has(c.ops[2]), c.has(c.ops[1]))
}

// Messages are lost, keepers take a running attempt for an orphan, and then the coordinator dies and any ranges go down.
func TestTablesAgreeWithoutTheirCoordinatorOrEachOther(t *testing.T) {
	c, outcomes := newThreeTables(t), map[bool]int{}
	for seed := range 2000 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		for i := range c.ops {
			c.ops[i] = put(seed, 5)
			c.ops[i].Key = base.RowKey(base.TableID(i+1), c.ops[i].Key.PrimaryKey())
		}
		lifetime, settling := random.IntN(14), false
		c.metaDown = func() bool { return !settling && lifetime < 0 || random.IntN(8) == 0 }
		c.drop = func(ranges.Command) bool {
			if !settling {
				lifetime--
				if random.IntN(8) == 0 {
					deadline := c.deadline
					settling = true
					c.settleIn(c.tables[random.IntN(3)])
					settling, c.deadline = false, deadline
				}
			}
			return c.metaDown()
		}
		_, err := c.commit("", c.ops...)

		order, healthy := random.Perm(3), 1+random.IntN(2)
		var committed bool
		for _, up := range [][]int{order[:healthy], order} {
			c.metaDown, c.drop = nil, func(command ranges.Command) bool { return !slices.Contains(up, int(command.Key.Table()-1)) }
			for _, i := range up {
				c.settleIn(c.tables[i])
				if i == order[0] {
					committed = c.has(c.ops[i])
				}
				if c.tables[i].Report().InFlight || c.has(c.ops[i]) != committed {
					t.Fatalf("seed %d: with the tables %v up, %d is locked, or differs from the first", seed, up, i)
				}
			}
		}
		if base.CodeOf(err) != base.OutcomeUnknown && committed != (err == nil) {
			t.Fatalf("seed %d: the answer is %v, and yet committed is %t", seed, err, committed)
		}
		outcomes[committed]++
	}
	must.Equal(t, "both outcomes are common", min(outcomes[true], outcomes[false]) > 200, true)
}

func TestClosingATableAbortsNoAttemptThatOthersMayCommit(t *testing.T) {
	c := newThreeTables(t)
	c.drop = func(command ranges.Command) bool { return command.Commit != nil && inFirstTable(command) }
	_, err := c.commit("", c.ops...)
	must.Equal(t, "the code", base.CodeOf(err), base.OutcomeUnknown)
	c.drop = func(ranges.Command) bool { return false }
	c.Post(ranges.Command{Key: c.ops[0].Key, Close: true})
	c.settleIn(c.tables...)
	must.Equal(t, "the closed range has its row", c.has(c.ops[0]), true)
}

func TestAnOverdueAttemptIsNotPreparedInAnyTable(t *testing.T) {
	c := newThreeTables(t)
	id := c.begin()
	c.now = c.now.Add(time.Minute)
	for _, op := range c.ops {
		writes, _ := fold([]Op{op}, base.LatestVersion)
		late := ranges.Command{Key: op.Key, Prepare: &ranges.Prepare{Txn: id, Anchor: c.ops[0].Key, Writes: writes, Joint: true}}
		must.Equal(t, "the status", c.Send(t.Context(), 0, late)[0].Status, ranges.Stale)
	}
}

// The released formats kept an outcome under the anchor, which need not be the lowest key of its table.
func TestARepeatFindsTheOutcomeUnderItsAnchor(t *testing.T) {
	c := newThreeTables(t)
	ops := []Op{c.ops[0], put(2, 2)}
	first := must.Get(c.commit("r", ops...))
	must.Equal(t, "the repeat's timestamp", must.Get(c.commit("r", append(ops, c.ops[1])...)), first)
	must.Equal(t, "the other table has its row", c.has(c.ops[1]), false)
}
