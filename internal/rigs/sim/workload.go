package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const tableCount = 2

func tableName(id base.TableID) string { return fmt.Sprint("t", id) }

func definition(id base.TableID) schema.Definition {
	return schema.Definition{Name: tableName(id), PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64},
		{Name: "a", Type: schema.Int64, Nullable: true},
		{Name: "b", Type: schema.Int64, Nullable: true},
		{Name: "memo", Type: schema.String},
	}}
}

// layout is that of every table.
var layout = must.Get(schema.Compile(definition(0)))

func ndjson(row schema.Row) string {
	if row == nil {
		return ""
	}
	return string(layout.AppendLine(nil, base.NDJSON, row))
}

func makeKeys(perTable int) (keys []key) {
	for table := base.TableID(1); table <= tableCount; table++ {
		for id := range perTable {
			keys = append(keys, key{table, id, base.RowKey(table, must.Get(layout.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id))))})
		}
	}
	return keys
}

// mix is what one seed's clients like to do.
type mix struct {
	kinds      []txn.Kind
	conditions float64
	extremes   float64 // numbers near the limits of int64
	repeats    float64
	minimums   float64
}

func (w *world) startClients() {
	w.mix = mix{
		kinds: pick(w,
			[]txn.Kind{txn.Put, txn.Put, txn.Delete, txn.Add, txn.Add},
			[]txn.Kind{txn.Put, txn.Add, txn.Add, txn.Add, txn.Add, txn.Add, txn.Add, txn.Add},
			[]txn.Kind{txn.Put, txn.Put, txn.Delete, txn.Update, txn.Update, txn.Update, txn.Add, txn.Add, txn.Add},
			[]txn.Kind{txn.Put, txn.Put, txn.Delete}),
		conditions: pick(w, 0, 0.05, 0.3),
		extremes:   pick(w, 0, 0.2, 0.9),
		repeats:    pick(w, 0.1, 0.5),
		minimums:   pick(w, 0, 0.2, 0.8),
	}
	if w.retiring {
		w.mix.kinds, w.mix.repeats = []txn.Kind{txn.Put, txn.Delete, txn.Delete, txn.Delete}, pick(w, 0, 0.02)
	}
	w.every(pick(w, 8*time.Millisecond, 20*time.Millisecond), w.transact)
	w.every(10*time.Millisecond, func() { w.read(pick(w, w.keys...)) })
	w.every(pick(w, 10*time.Millisecond, 100*time.Millisecond), w.readSeveral)
}

func (w *world) someRow(id int) *row {
	r := &row{id: id, memo: strings.Repeat("x", w.padding+1+w.rand.IntN(40))}
	for i := range r.numbers {
		switch {
		case w.chance(0.03):
		case w.chance(w.mix.extremes):
			r.numbers[i] = new(pick(w, math.MaxInt64-w.rand.Int64N(12), math.MinInt64+w.rand.Int64N(12)))
		default:
			r.numbers[i] = new(w.rand.Int64N(1000))
		}
	}
	return r
}

func (w *world) someOp() op {
	// The lower of two draws makes the first keys hot.
	o := op{kind: pick(w, w.mix.kinds...), key: w.keys[min(w.rand.IntN(len(w.keys)), w.rand.IntN(len(w.keys)))]}
	switch o.kind {
	case txn.Update:
		o.row, o.number = w.someRow(o.key.id), w.rand.IntN(2)
	case txn.Put:
		o.row = w.someRow(o.key.id)
	case txn.Add:
		o.number, o.delta = w.rand.IntN(2), w.rand.Int64N(15)-7
		if w.chance(w.mix.minimums) {
			o.least = w.nearValue(o)
		}
	}
	if w.chance(w.mix.conditions) {
		o.ifVersion = new(ranges.Current(w.metaGroup().witness.buffer.Get, o.key.encoded).TS)
	}
	return o
}

// nearValue returns a number a little below the one that an operation would add to now, if there is one.
func (w *world) nearValue(o op) *int64 {
	row := ranges.Current(w.metaGroup().witness.buffer.Get, o.key.encoded).Row
	if row == nil {
		return nil
	}
	n, _ := layout.Number(row, 1+o.number)
	return new(max(int64(n.Lo), math.MinInt64+20) - w.rand.Int64N(20))
}

func number(n int64) schema.Number { return schema.Number{Hi: n >> 63, Lo: uint64(n)} }

func (w *world) someRequest() *request {
	req := &request{}
	for range pick(w, 1, 1, 2, 2, 3, 5) {
		req.ops = append(req.ops, w.someOp())
	}
	return req
}

func (w *world) putAll(keys []key) *request {
	req := &request{}
	for _, k := range keys {
		req.ops = append(req.ops, op{kind: txn.Put, key: k, row: w.someRow(k.id)})
	}
	return req
}

func (w *world) newRepeat() string { return fmt.Sprintf("%016x", w.moment()) }

func (w *world) transact() {
	if w.inFlight() > 16 {
		return
	}
	req := w.someRequest()
	timeout := func() time.Duration {
		return pick(w, w.upTo(30*time.Millisecond), time.Second, 2*time.Second, 2*time.Second)
	}
	if w.chance(w.mix.repeats) {
		req.repeat = w.newRepeat()
		if w.chance(0.3) {
			w.varyAnchor(req)
		}
		for range w.rand.IntN(3) {
			w.after(w.upTo(pick(w, 3*time.Millisecond, time.Second)), func() { w.send(req, timeout()) })
		}
	}
	w.send(req, timeout())
}

// varyAnchor gives a request some firsts, in place of its operations on their table.
func (w *world) varyAnchor(req *request) {
	kept := req.ops[0].key.table
	req.ops = slices.DeleteFunc(req.ops, func(o op) bool { return o.key.table != kept })
	for len(req.firsts) < 3 {
		if o := w.someOp(); o.key.table != kept {
			req.firsts = append(req.firsts, o)
		}
	}
}

func (w *world) inFlight() int {
	for t := range w.history.running {
		if t.done {
			delete(w.history.running, t)
		}
	}
	return len(w.history.running)
}

// send has some node commit a request.
func (w *world) send(req *request, timeout time.Duration) *call {
	n, c := pick(w, w.nodes...), &call{request: req, ops: req.ops, sent: w.moment()}
	if req.firsts != nil {
		c.ops = append([]op{pick(w, req.firsts...)}, req.ops...)
	}
	req.calls, w.history.calls = append(req.calls, c), append(w.history.calls, c)
	t := n.start(func() {
		n.within(timeout, func() {
			ts, err := n.coordinator.Commit(context.Background(), c.encode())
			c.ts, c.code, c.answered = ts, base.CodeOf(err), w.moment()
			w.mark("answer: " + string(cmp.Or(c.code, "committed")))
			if ts != 0 && w.stormy { // the ranges may not have logged it yet
				k := pick(w, c.ops...).key
				w.after(w.upTo(pick(w, 0, 30*time.Millisecond)), func() { w.read(k) })
			}
		})
	})
	w.history.running[t] = c
	return c
}

func (c *call) encode() txn.Request {
	encoded := txn.Request{Repeat: c.repeat}
	for _, o := range c.ops {
		e := txn.Op{
			Kind: o.kind, Table: layout, Key: o.key.encoded, IfVersion: o.ifVersion,
			Column: 1 + o.number, Delta: number(o.delta),
		}
		if o.least != nil {
			e.Min = new(number(*o.least))
		}
		if o.kind == txn.Update {
			e.Sets = must.Get(layout.ParseAssignments(o.row.set(o.number), false))
		} else if o.row != nil {
			e.Row = must.Get(layout.ParseRow(nil, []byte(o.row.line(base.NDJSON))))
		}
		encoded.Ops = append(encoded.Ops, e)
	}
	return encoded
}

func (w *world) read(k key) {
	n, sent := pick(w, w.nodes...), w.moment()
	n.start(func() {
		n.within(time.Second, func() {
			if v, ok := ask(n, func() (ranges.Version, bool) { return w.owner(k.encoded).read(k.encoded) }); ok {
				w.history.reads = append(w.history.reads, read{k, sent, w.moment(), v.TS, ndjson(v.Row)})
			}
		})
	})
}
