package upkeep

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	historyKeys              = 8
	leftHalf    base.RangeID = 2
)

var counters = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64},
}}))

func counterKey(id int) base.Key {
	return base.RowKey(1, must.Get(counters.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id))))
}

// records is a store in memory.
type records map[string][]byte

func (all records) Get(key string) []byte        { return all[key] }
func (all records) Set(key string, value []byte) { all[key] = value }
func (all records) Delete(key string)            { delete(all, key) }

func (all records) DeleteRange(start, end string) {
	maps.DeleteFunc(all, func(key string, _ []byte) bool { return start <= key && key < end })
}

func (all records) Scan(start, end string, yield func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if start <= key && key < end && !yield([]byte(key), all[key]) {
			return
		}
	}
}

// history is what random coordinators do to a sound range, which may split once.
type history struct {
	*rand.Rand
	onePhase, splits, pins bool
	abandons               bool // the transactions that are too heavy for one phase

	table     *schema.Table
	rightHalf base.RangeID
	store     records
	machines  map[base.RangeID]*ranges.Range
	logs      map[base.RangeID][]raftpb.Entry
	verdicts  map[ranges.TxnID]base.Timestamp // of every attempt, and zero unless it has committed
	now       base.Time
	oracle    base.Timestamp
	sent      []transaction
	steps     []func() // that may come next
}

type transaction struct {
	age    ranges.Age
	repeat string
	writes []ranges.Write
}

// moment is a history as it was between two steps.
type moment struct {
	table    *schema.Table
	store    records
	states   map[base.RangeID][]byte
	logs     map[base.RangeID][]raftpb.Entry
	verdicts map[ranges.TxnID]base.Timestamp
}

func newHistory(seed uint64) *history { return newHistoryOf(seed, counters, 60) }

func newHistoryOf(seed uint64, table *schema.Table, segmentBytes int64) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 1)), table: table, store: records{}, logs: map[base.RangeID][]raftpb.Entry{}, verdicts: map[ranges.TxnID]base.Timestamp{}}
	state := ranges.EmptyState(base.Descriptor{ID: leftHalf, Generation: 1, Span: base.TableSpan(1)}, table.Definition(), segmentBytes)
	h.machines, h.now = map[base.RangeID]*ranges.Range{leftHalf: must.Get(ranges.Open(state, h.store))}, base.Time(time.Hour)
	return h
}

func (h *history) oneIn(n int) bool { return h.IntN(n) == 0 }

func (h *history) timestamp() base.Timestamp { h.oracle++; return h.oracle }

func (h *history) then(step func()) { h.steps = append(h.steps, step) }

func (h *history) run(steps int) moment {
	for range steps {
		h.now = h.now.Add(time.Duration(h.IntN(60)) * time.Millisecond)
		switch i := h.IntN(len(h.steps) + 1); {
		case h.oneIn(15):
			h.interfere()
		case i == len(h.steps):
			h.begin()
		default:
			step := h.steps[i]
			h.steps = slices.Delete(h.steps, i, i+1)
			step()
		}
	}
	m := moment{h.table, maps.Clone(h.store), map[base.RangeID][]byte{}, maps.Clone(h.logs), maps.Clone(h.verdicts)}
	for id, machine := range h.machines {
		m.states[id] = machine.AppendState(nil)
	}
	return m
}

func (h *history) send(c ranges.Command) ranges.Result {
	id := leftHalf
	c.Now = h.now
	if !h.machines[id].Descriptor().Span.Contains(c.Key) {
		id = h.rightHalf
	}
	e := raftpb.Entry{Term: 1, Index: record.Origin.Index + 1 + uint64(len(h.logs[id])), Data: statemachine.Encode(make([]byte, wire.ProposalIDLen), &c)}
	h.logs[id] = append(h.logs[id], e)
	out := h.machines[id].Apply(e.Term, wire.Command(&e))
	if out.Child != nil {
		h.machines[h.rightHalf] = must.Get(ranges.Open(out.Child.State, h.store))
	}
	if result, _ := out.Reply.(*ranges.Result); result != nil {
		return *result
	}
	return ranges.Result{}
}

func (h *history) tellAll(c ranges.Command) {
	for _, id := range slices.Sorted(maps.Keys(h.machines)) {
		c.Key = h.machines[id].Descriptor().Span.Start
		h.send(c)
	}
}

func (h *history) interfere() {
	switch h.IntN(3) {
	case 0:
		found := ranges.Findings{Highest: h.oracle}
		for id, ts := range h.verdicts {
			found.Verdicts = append(found.Verdicts, ranges.Verdict{Txn: id, TS: ts})
		}
		slices.SortFunc(found.Verdicts, func(a, b ranges.Verdict) int { return int(a.Txn.Serial) - int(b.Txn.Serial) })
		found.Verdicts = slices.DeleteFunc(found.Verdicts, func(ranges.Verdict) bool { return h.oneIn(2) })
		h.tellAll(ranges.Command{Findings: &found})
	case 1:
		if h.splits && len(h.machines) == 1 {
			h.rightHalf = max(h.rightHalf, leftHalf) + 1
			h.send(ranges.NewSplit(counterKey(historyKeys/2), h.rightHalf))
		}
	default:
		if ts := h.timestamp(); h.pins {
			h.tellAll(ranges.Command{Arm: ts})
			h.tellAll(ranges.Command{Seal: ts})
			h.then(func() { h.tellAll(ranges.Command{Unpin: []base.Timestamp{ts}}) })
		}
	}
}

func (h *history) write(id int) ranges.Write {
	w := ranges.Write{Key: counterKey(id)}
	old := ranges.Current(h.store.Get, w.Key)
	switch delta := h.Int64N(10) - 5; {
	case h.oneIn(8):
		w.Replace = true
	case h.oneIn(2) && (old.Row != nil || h.oneIn(4)):
		w.Adds = []ranges.Add{{Column: 1, Delta: schema.Number{Hi: delta >> 63, Lo: uint64(delta)}}}
		if h.oneIn(3) {
			w.Adds[0].Min = &schema.Number{}
		}
	default:
		w.Replace, w.Row = true, must.Get(counters.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"n":%d}`, id, h.IntN(9))))
	}
	if h.oneIn(5) {
		w.IfVersion = new(old.TS * base.Timestamp(min(1, h.IntN(3))))
	}
	return w
}

func (h *history) begin() {
	var txn transaction
	if len(h.sent) > 0 && h.oneIn(6) {
		txn = h.sent[len(h.sent)-1-h.IntN(min(len(h.sent), 6))]
	} else {
		for _, id := range slices.Sorted(slices.Values(h.Perm(historyKeys)[:1+h.IntN(3)])) {
			txn.writes = append(txn.writes, h.write(id))
		}
		if h.oneIn(2) {
			txn.repeat = fmt.Sprint("r", len(h.sent))
			h.sent = append(h.sent, txn)
		}
	}
	ts := h.timestamp()
	txn.age = ranges.Age(ts)
	if h.onePhase && h.oneIn(2) {
		h.then(func() {
			allowance := int64(h.IntN(3) * 20)
			if h.abandons { // a row has two bytes
				allowance = []int64{1, 3, 5, 60, 1000}[h.IntN(5)]
			}
			h.commitAlone(txn, ts, allowance)
		})
	} else {
		h.attempt(txn)
	}
}

func (h *history) commitAlone(txn transaction, ts base.Timestamp, allowance int64) {
	alone := &ranges.OnePhase{TS: ts, Age: txn.age, Repeat: txn.repeat, Writes: txn.writes, Began: h.now, Allowance: allowance}
	switch status := h.send(ranges.Command{Key: txn.writes[0].Key, OnePhase: alone}).Status; {
	case status == ranges.Heavy && !h.abandons:
		h.commitAlone(txn, h.timestamp(), 0)
	case (status == ranges.Wait || status == ranges.Stale) && !h.oneIn(4):
		h.attempt(txn)
	}
}

func (h *history) attempt(txn transaction) {
	id := ranges.TxnID{Coordinator: 1, Serial: uint64(len(h.verdicts) + 1), Began: h.now}
	h.verdicts[id] = 0
	c := &ranges.Prepare{Txn: id, Age: txn.age, Anchor: txn.writes[0].Key, Writes: txn.writes, Receipt: txn.repeat, Joint: true, Judged: true}
	h.then(func() { h.prepare(txn, c) })
}

func (h *history) prepare(txn transaction, c *ranges.Prepare) {
	c.Allowance = int64(h.IntN(4) * 20)
	switch result := h.send(ranges.Command{Key: c.Anchor, Prepare: c}); {
	case result.Status != ranges.OK && h.oneIn(3):
	case h.oneIn(6):
		h.then(func() { h.tellAll(ranges.Command{Abort: &c.Txn}) })
	case result.Status == ranges.OK:
		h.then(func() {
			h.verdicts[c.Txn] = h.timestamp()
			h.then(func() { h.tellAll(ranges.Command{Commit: &ranges.Commit{Txn: c.Txn, TS: h.verdicts[c.Txn]}}) })
		})
	case result.Status == ranges.Wait || result.Status == ranges.Heavy:
		h.then(func() { h.prepare(txn, c) })
	case result.Status == ranges.Die:
		h.attempt(txn)
	case result.Status == ranges.Failed:
		h.then(func() {
			h.send(ranges.Command{Key: c.Anchor, Decide: &ranges.Decide{Txn: c.Txn, Repeat: txn.repeat, Failure: result.Failure}})
		})
	}
}

// settled returns the records once every attempt has had its verdict, or else has been aborted.
func (m moment) settled() records {
	store := maps.Clone(m.store)
	for _, state := range m.states {
		machine := must.Get(ranges.Open(state, store))
		for id, ts := range m.verdicts {
			c := ranges.Command{Key: machine.Descriptor().Span.Start, Abort: &id}
			if ts != 0 {
				c.Abort, c.Commit = nil, &ranges.Commit{Txn: id, TS: ts}
			}
			machine.Apply(1, statemachine.Encode(nil, &c))
		}
	}
	return store
}
