package purge

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

var counters = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64},
}}))

// memoryTable has the rows 0 to 999, whose n is their id's last digit.
type memoryTable struct {
	rows         map[base.Key]ranges.Found
	now          base.Timestamp
	read         int
	beforeCommit func()
	failure      error // if set, Commit gives it
	pagesInStep  int
	pages        int
}

func keyOf(id int) base.Key {
	return base.RowKey(1, must.Get(counters.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id))))
}

func newMemoryTable() *memoryTable {
	t := &memoryTable{rows: map[base.Key]ranges.Found{}, beforeCommit: func() {}, pagesInStep: 1000}
	for id := range 1000 {
		t.put(id, id%10)
	}
	return t
}

func (t *memoryTable) put(id, n int) {
	t.now++
	t.rows[keyOf(id)] = ranges.Found{Key: keyOf(id), TS: t.now, Row: must.Get(counters.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"n":%d}`, id, n)))}
}

func (t *memoryTable) ReadPage(_ context.Context, q ranges.Query) (page txn.Page, _ error) {
	for _, key := range slices.Sorted(maps.Keys(t.rows)) {
		if q.Span.Contains(key) && len(page.Rows) == q.Rows {
			page.Rest = base.Span{Start: key, End: q.Span.End}
			break
		} else if q.Span.Contains(key) {
			page.Rows, t.read = append(page.Rows, t.rows[key]), t.read+1
		}
	}
	return page, nil
}

func (t *memoryTable) ReadKeys(context.Context, []base.Key, int) (map[base.Key]ranges.Found, base.Timestamp, error) {
	return maps.Clone(t.rows), t.now, nil
}

func (t *memoryTable) Commit(_ context.Context, ops []txn.Op) error {
	t.beforeCommit()
	if t.failure != nil {
		return t.failure
	}
	if slices.ContainsFunc(ops, func(op txn.Op) bool { return op.IfVersion != nil && *op.IfVersion != t.rows[op.Key].TS }) {
		return base.Errorf(base.ConditionFailed, "a row has changed")
	}
	for _, op := range ops {
		delete(t.rows, op.Key)
	}
	return nil
}

func (t *memoryTable) Pace(context.Context, time.Duration) bool {
	t.pages++
	return t.pages%t.pagesInStep != 0
}

func (t *memoryTable) stepWhere(column string, op schema.Operator, value int) *Step {
	where := []schema.Condition{{Column: column, Op: op, Value: fmt.Append(nil, value)}}
	return &Step{Table: t, Selection: must.Get(counters.Select(schema.Slice{Where: where})), Rest: base.TableSpan(1), Cutoff: t.now}
}

func TestStepsGoOnWhereTheLastEnded(t *testing.T) {
	for _, dry := range []bool{true, false} {
		table := newMemoryTable()
		table.pagesInStep = 1
		step, steps := table.stepWhere("n", "<", 3), 0
		for step.DryRun = dry; !step.Rest.Empty(); steps++ {
			must.Do(step.Run(t.Context()))
		}
		deleted := map[bool]int64{false: 300}[dry]
		must.Equal(t, "matched, deleted, left, read", []int64{step.Matched, step.Deleted, int64(len(table.rows)), int64(table.read)}, []int64{300, deleted, 1000 - deleted, 1000})
		must.Equal(t, "whether it took several steps", steps > 3, true)
	}
}

func TestARowThatHasStoppedMatchingIsSpared(t *testing.T) {
	table := newMemoryTable()
	table.beforeCommit = func() {
		table.put(10, 7)
		table.put(20, 0) // which still matches
	}
	step := table.stepWhere("n", "=", 0)
	must.Do(step.Run(t.Context()))
	must.Equal(t, "deleted and busy", []int64{step.Deleted, step.Busy}, []int64{98, 1})
	must.Equal(t, "the rows 10, 20 and 30", []bool{table.rows[keyOf(10)].TS != 0, table.rows[keyOf(20)].TS != 0, table.rows[keyOf(30)].TS != 0}, []bool{true, true, false})
}

func TestAConditionOnTheKeyReadsNoOtherRow(t *testing.T) {
	table := newMemoryTable()
	step := table.stepWhere("id", "<", 100)
	must.Do(step.Run(t.Context()))
	must.Equal(t, "deleted, read and left", []int{int(step.Deleted), table.read, len(table.rows)}, []int{100, 100, 900})
}

func TestAStepThatIsHeldUpSparesEveryLaterWrite(t *testing.T) {
	for _, column := range []string{"id", "n"} {
		for _, heldAtCommit := range []bool{false, true} {
			table := newMemoryTable()
			late, repeat := table.stepWhere(column, "<", 1000), table.stepWhere(column, "<", 1000)
			redo := func() {
				table.beforeCommit = func() {}
				must.Do(repeat.Run(t.Context()))
				for id := range 1000 {
					table.put(id, 1)
				}
			}
			table.beforeCommit = redo
			if !heldAtCommit {
				redo()
			}
			must.Do(late.Run(t.Context()))
			must.Equal(t, "deleted by each, and left", []int64{repeat.Deleted, late.Deleted, int64(len(table.rows))}, []int64{1000, 0, 1000})
		}
	}
}

func TestAStepThatFailsWithinAPageCountsEachRowOnce(t *testing.T) {
	table, commits := newMemoryTable(), 0
	step := table.stepWhere("id", "<", 100)
	table.put(0, 0)
	table.put(txnRows, 0)
	table.beforeCommit = func() {
		commits++
		table.failure = map[int]error{2: base.Errorf(base.Unavailable, "no leader")}[commits]
	}
	must.Equal(t, "the failure", base.CodeOf(step.Run(t.Context())), base.Unavailable)
	must.Equal(t, "matched, deleted and busy by then", []int64{step.Matched, step.Deleted, step.Busy}, []int64{txnRows, txnRows - 1, 1})
	must.Do(step.Run(t.Context()))
	must.Equal(t, "those at the end", []int64{step.Matched, step.Deleted, step.Busy}, []int64{100, 98, 2})
}

func FuzzCursor(f *testing.F) {
	for _, seed := range []string{Cursor{keyOf(7), 42}.String(), Cursor{Key: keyOf(7)}.String(), "AAAAAQ.", "AAAAAQ.0", "AAAAAQ.-1", "AAAAYw.1", "."} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, err := ParseCursor(1, text)
		if err == nil && (c.Key.Table() != 1 || text != "" && c.String() != text) {
			t.Fatalf("%q gives %+v", text, c)
		}
	})
}

func TestAStepAddsNoMoreToHistoryThanItsAllowance(t *testing.T) {
	table := newMemoryTable()
	step := table.stepWhere("id", ">=", 100)
	step.Pinned, step.Allowance = table.now, int64(10*len(`{"id":100,"n":0}`+"\n"))
	table.put(100, 0) // which no instant sees
	step.Cutoff = table.now
	must.Do(step.Run(t.Context()))
	must.Equal(t, "the step", []any{step.Deleted, step.Blocked, step.Rest.Start}, []any{int64(11), true, keyOf(111)})
}

func TestAPurgeTakesHalfOfTheTightestBudget(t *testing.T) {
	node := meta.NodeUsage{ID: 2, State: meta.Up, Load: meta.Load{DiskBytes: 1 << 40, DiskFree: 1 << 39, Budget: meta.Budget{Limit: 1000, History: 100}}}
	usage := meta.Usage{Nodes: []meta.NodeUsage{node}, Exports: []meta.ExportUsage{{ID: "a", HeldBytes: 90}}}
	view := meta.NewView(meta.Catalog{Exports: []meta.Export{{ID: "a", Table: 1, TableName: "t", Budget: 200}, {ID: "b", Table: 2}}})
	must.Equal(t, "with an export's budget", RoomIn(usage, view, 1), Room{10, "the storage budget of an export of t"})
	must.Equal(t, "without one", RoomIn(usage, view, 2), Room{400, "the disk for exports on node 2"})
}
