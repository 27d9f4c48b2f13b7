package ranges

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

var pairs = must.Get(schema.Compile(schema.Definition{Name: "pairs", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "a", Type: schema.Int64}, {Name: "b", Type: schema.Int64},
}}))

// naiveWrite adds to the columns of a row, or else sets them.
type naiveWrite struct {
	id        int
	sets      bool
	exclusive bool
	values    [2]int64
}

func (w naiveWrite) encode(version base.Timestamp) Write {
	out := Write{Key: key(w.id), Replace: w.sets}
	if w.exclusive {
		out.IfVersion = &version
	}
	if w.sets {
		out.Row = must.Get(pairs.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"a":%d,"b":%d}`, w.id, w.values[0], w.values[1])))
		return out
	}
	for i, delta := range w.values {
		if delta != 0 {
			out.Adds = append(out.Adds, Add{Column: 1 + i, Delta: schema.Number{Hi: delta >> 63, Lo: uint64(delta)}})
		}
	}
	return out
}

// naiveTxn is an attempt. Its times count the steps of the test.
type naiveTxn struct {
	serial                uint64
	age                   Age
	above, floor, ts      base.Timestamp
	preparedAt, decidedAt int
}

type naiveHolder struct {
	*naiveTxn
	naiveWrite
}

// naiveRow is a row and its lock. It remembers nothing that it could work out again.
type naiveRow struct {
	values  [2]int64
	version base.Timestamp
	holders []naiveHolder
}

// starts returns what a column may hold before some run of the held adds.
func (r *naiveRow) starts(column int, holders []naiveHolder) []int64 {
	starts := []int64{r.values[column]}
	for _, h := range holders {
		if h.sets {
			starts = append(starts, h.values[column])
		}
	}
	return starts
}

// safe tries every subset of the holders' adds on every value that they could start from.
func (r *naiveRow) safe(holders []naiveHolder) bool {
	for column := range r.values {
		for _, start := range r.starts(column, holders) {
			for subset := range 1 << len(holders) {
				sum := big.NewInt(start)
				for i, h := range holders {
					if subset>>i&1 == 1 && !h.sets {
						sum.Add(sum, big.NewInt(h.values[column]))
					}
				}
				if !sum.IsInt64() {
					return false
				}
			}
		}
	}
	return true
}

// roomy is the rule for sharing: in each column that is added to, the numbers of either sign have a sum that fits.
func (r *naiveRow) roomy(holders []naiveHolder) bool {
	for column, value := range r.values {
		sums := map[bool]*big.Int{value < 0: big.NewInt(value), value >= 0: new(big.Int)}
		added := false
		for _, h := range holders {
			n := h.values[column]
			sums[n < 0].Add(sums[n < 0], big.NewInt(n))
			added = added || !h.sets && n != 0
		}
		if added && (!sums[true].IsInt64() || !sums[false].IsInt64()) {
			return false
		}
	}
	return true
}

// admit returns the answer to a prepare, and whether the size of a sum is the reason.
func (r *naiveRow) admit(w naiveWrite, age Age) (_ Status, overflows bool) {
	all := append(slices.Clip(r.holders), naiveHolder{naiveWrite: w})
	if len(r.holders) == 0 {
		if !r.safe(all) {
			return Failed, true
		}
		return OK, false
	}
	if !w.exclusive && !r.holders[0].exclusive {
		overflows = !r.roomy(all)
		if !overflows {
			return OK, false
		}
	}
	if slices.ContainsFunc(r.holders, func(h naiveHolder) bool { return h.ts == 0 && h.age < age }) {
		return Die, overflows
	}
	return Wait, overflows
}

// drain applies the committed writes that no undecided one can come before.
func (r *naiveRow) drain() {
	for {
		committed := filter(r.holders, func(h naiveHolder) bool { return h.ts != 0 })
		if len(committed) == 0 {
			return
		}
		next := slices.MinFunc(committed, func(a, b naiveHolder) int { return cmp.Compare(a.ts, b.ts) })
		for _, blocker := range r.holders {
			sawCommit := slices.ContainsFunc(committed, func(h naiveHolder) bool { return h.decidedAt < blocker.preparedAt })
			if blocker.ts == 0 && blocker.above < next.ts && !sawCommit {
				return
			}
		}
		if next.sets {
			r.values = [2]int64{}
		}
		r.values[0], r.values[1], r.version = r.values[0]+next.values[0], r.values[1]+next.values[1], next.ts
		r.holders = slices.DeleteFunc(r.holders, func(h naiveHolder) bool { return h.naiveTxn == next.naiveTxn })
	}
}

// twins are two replicas of a range. One is restored from its state now and then, which rebuilds its locks.
type twins struct{ steady, restored *rig }

// contest plays random attempts on a few rows, both in ranges and in the naive model.
type contest struct {
	t       *testing.T
	rand    *rand.Rand
	ranges  []twins
	rows    [4]naiveRow
	open    []*naiveTxn
	step    int
	used    map[base.Timestamp]bool
	reached map[string]int
}

func TestLocksAgreeWithANaiveModel(t *testing.T) {
	quick.SkipUnlessLong(t)
	reached := map[string]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			c := &contest{t: t, rand: rand.New(rand.NewPCG(seed, 0)), used: map[base.Timestamp]bool{}, reached: reached}
			c.play(1000)
		})
	}
	for _, rare := range []string{"overflow among sharers", "a put among adds", "commit behind a blocker", "split while commits wait"} {
		if reached[rare] < 5 {
			t.Errorf("%q was reached only %d times", rare, reached[rare])
		}
	}
}

func (c *contest) play(steps int) {
	state := EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, pairs.Definition(), 1<<20)
	c.ranges = []twins{{openRig(c.t, machinetest.NewStore(c.t), state), openRig(c.t, machinetest.NewStore(c.t), state)}}
	for id := range c.rows {
		c.apply(c.ranges[0], onePhase(1, naiveWrite{id: id, sets: true}.encode(0)))
		c.rows[id].version = 1
	}
	for c.step = 1; c.step <= steps || len(c.open) > 0; c.step++ {
		switch n := c.rand.IntN(100); {
		case c.step == steps/2:
			c.split(1 + c.rand.IntN(len(c.rows)-1))
		case n < 3:
			r := c.ranges[c.rand.IntN(len(c.ranges))].restored
			r.Range = must.Get(Open(r.AppendState(nil), r.buffer))
		case n < 60 && c.step <= steps:
			c.prepare()
		case len(c.open) > 0:
			c.decide(n < 90)
		}
		c.compare()
	}
	for _, r := range c.ranges {
		must.Equal(c.t, "the locks and attempts that are left", len(r.steady.locks)+len(r.steady.prepared), 0)
	}
}

// apply lets claims run out first, since the model has none.
func (c *contest) apply(r twins, command Command) *Result {
	r.steady.now = r.steady.state.Now.Add(claimTime)
	r.restored.now = r.steady.now
	result := r.steady.apply(command).Reply.(*Result)
	other := r.restored.apply(command).Reply.(*Result)
	must.Equal(c.t, "the restored replica's answer", other, result)
	return result
}

func (c *contest) amount() int64 {
	size := [...]int64{0, 1, 1000, math.MaxInt64 / 16, math.MaxInt64 / 5, math.MaxInt64 / 2, math.MaxInt64}[c.rand.IntN(7)]
	return size * int64(1-2*c.rand.IntN(2))
}

func (c *contest) prepare() {
	const mostHolders = 7 // so that their subsets are few
	r := c.ranges[c.rand.IntN(len(c.ranges))]
	txn := &naiveTxn{serial: uint64(c.step), age: Age(c.rand.IntN(1000)), preparedAt: c.step}
	txn.above = base.Timestamp(c.rand.IntN(2)) * (c.rows[0].version + base.Timestamp(c.rand.IntN(20)))
	var naive []naiveWrite
	var writes []Write
	want := OK
	for id := range c.rows {
		row := &c.rows[id]
		if !r.steady.span().Contains(key(id)) || c.rand.IntN(2) == 0 || len(row.holders) == mostHolders {
			continue
		}
		w := naiveWrite{id, c.rand.IntN(12) == 0 || id == 3, c.rand.IntN(40) == 0, [2]int64{c.amount(), c.amount()}}
		naive, writes = append(naive, w), append(writes, w.encode(row.version))
		status, overflows := row.admit(w, txn.age)
		if overflows && len(row.holders) > 1 {
			c.reached["overflow among sharers"]++
		}
		worse := []Status{OK, Failed, Wait, Die}
		want = worse[max(slices.Index(worse, want), slices.Index(worse, status))]
	}
	if len(writes) == 0 {
		return
	}
	command := prepare(txn.serial, writes...)
	command.Prepare.Age, command.Prepare.Above = txn.age, txn.above
	result := c.apply(r, command)
	must.Equal(c.t, fmt.Sprint("the status at step ", c.step), result.Status, want)
	if want != OK {
		return
	}
	for _, w := range naive {
		row := &c.rows[w.id]
		txn.floor = max(txn.floor, row.version)
		for _, h := range row.holders {
			txn.floor = max(txn.floor, h.ts)
		}
		if slices.ContainsFunc(row.holders, func(h naiveHolder) bool { return h.sets != w.sets }) {
			c.reached["a put among adds"]++
		}
		row.holders = append(row.holders, naiveHolder{txn, w})
		must.Equal(c.t, "every order fits", row.safe(row.holders), true)
	}
	must.Equal(c.t, "the floor", result.TS, txn.floor)
	c.open = append(c.open, txn)
}

// decide takes any timestamp that a coordinator could: above the floor and the promise, and not in use.
func (c *contest) decide(commits bool) {
	i := c.rand.IntN(len(c.open))
	txn := c.open[i]
	c.open = slices.Delete(c.open, i, i+1)
	command := Command{Abort: new(attempt(txn.serial))}
	if commits {
		for txn.ts = max(txn.floor, txn.above) + 1 + base.Timestamp(c.rand.IntN(10)); c.used[txn.ts]; {
			txn.ts++
		}
		c.used[txn.ts], txn.decidedAt, command = true, c.step, commit(txn.serial, txn.ts)
	}
	for id := range c.rows {
		row := &c.rows[id]
		row.holders = slices.DeleteFunc(row.holders, func(h naiveHolder) bool { return h.naiveTxn == txn && !commits })
		row.drain()
	}
	waiting := false
	for _, r := range c.ranges {
		waiting = c.apply(r, command).Waiting || waiting
	}
	must.Equal(c.t, "the commit waits", waiting, c.held(func(h naiveHolder) bool { return h.naiveTxn == txn }))
	if waiting {
		c.reached["commit behind a blocker"]++
	}
}

func (c *contest) held(by func(naiveHolder) bool) bool {
	return slices.ContainsFunc(c.rows[:], func(r naiveRow) bool { return slices.ContainsFunc(r.holders, by) })
}

func (c *contest) split(id int) {
	if c.held(func(h naiveHolder) bool { return h.ts != 0 }) {
		c.reached["split while commits wait"]++
	}
	c.ranges = append(c.ranges, twins{c.ranges[0].steady.splitAt(id), c.ranges[0].restored.splitAt(id)})
}

func (c *contest) compare() {
	for _, r := range c.ranges {
		if !bytes.Equal(r.steady.AppendState(nil), r.restored.AppendState(nil)) {
			c.t.Fatalf("the replicas' states differ after step %d", c.step)
		}
		for id, row := range c.rows {
			if !r.steady.span().Contains(key(id)) {
				continue
			}
			v := Current(r.steady.buffer.Get, key(id))
			must.Equal(c.t, fmt.Sprint("a row after step ", c.step), fmt.Sprintf("%s: %s", v.TS, pairs.AppendLine(nil, base.CSV, v.Row)),
				fmt.Sprintf("%s: %d,%d,%d\n", row.version, id, row.values[0], row.values[1]))
		}
	}
}
