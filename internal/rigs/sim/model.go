package sim

import (
	"fmt"
	"hash/crc32"
	"math/big"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

// The model is the interface's rules, written as plainly as can be. It shares no logic with the system.

type key struct {
	table   base.TableID
	id      int
	encoded base.Key
}

func (k key) String() string { return fmt.Sprintf("%s/%d", tableName(k.table), k.id) }

// row has two number columns, either of which can be null, and a memo that varies its size.
type row struct {
	id      int
	numbers [2]*int64
	memo    string
}

var headers = map[base.Format]string{base.CSV: "id,a,b,memo\n"}

// line renders a row. An absent one is empty.
func (r *row) line(f base.Format) string {
	if r == nil {
		return ""
	}
	layout, null := `{"id":%d,"a":%s,"b":%s,"memo":"%s"}`+"\n", "null"
	if f == base.CSV {
		layout, null = "%d,%s,%s,%s\n", ""
	}
	number := func(n *int64) string {
		if n == nil {
			return null
		}
		return fmt.Sprint(*n)
	}
	return fmt.Sprintf(layout, r.id, number(r.numbers[0]), number(r.numbers[1]), r.memo)
}

// set renders the memo and one number, as an update has them.
func (r *row) set(number int) []byte {
	value := "null"
	if n := r.numbers[number]; n != nil {
		value = fmt.Sprint(*n)
	}
	return fmt.Appendf(nil, `{"memo":%q,"%c":%s}`, r.memo, 'a'+number, value)
}

type op struct {
	kind      txn.Kind
	key       key
	row       *row // that is put, or from which an update takes the memo and one number
	number    int  // which one to add to or set
	delta     int64
	least     *int64 // that the sum may be
	ifVersion *base.Timestamp
}

// version is what a transaction left of a row.
type version struct {
	ts  base.Timestamp
	row *row
	by  *call // nil for the absent row that every key starts with
}

// visible is the version that a client sees.
func (v version) visible() base.Timestamp {
	if v.row == nil {
		return 0
	}
	return v.ts
}

// run returns what a transaction's operations on one key make of it, and every way in which they fail.
func run(ops []op, k key, before version) (after *row, failures []base.Code) {
	after = before.row
	for _, o := range ops {
		if o.key != k {
			continue
		}
		if o.ifVersion != nil && *o.ifVersion != before.visible() {
			failures = append(failures, base.ConditionFailed)
		}
		switch {
		case o.kind == txn.Update:
			if after == nil { // as after a wrong version, the later operations may fail in ways of their own
				after, failures = &row{id: k.id}, append(failures, base.ConditionFailed)
			}
			after = new(*after)
			after.numbers[o.number], after.memo = o.row.numbers[o.number], o.row.memo
		case o.kind != txn.Add:
			after = o.row
		case after == nil || after.numbers[o.number] == nil:
			failures = append(failures, base.ConditionFailed)
		default:
			sum := new(big.Int).Add(big.NewInt(*after.numbers[o.number]), big.NewInt(o.delta))
			if !sum.IsInt64() {
				failures = append(failures, base.Overflow)
			} else if o.least != nil && sum.Int64() < *o.least {
				failures = append(failures, base.ConditionFailed)
			}
			after = new(*after)
			after.numbers[o.number] = new(sum.Int64())
		}
	}
	return after, failures
}

// model has every version of every row, oldest first.
type model struct {
	keys     []key // in order
	versions map[key][]version
}

// replay applies committed transactions, which must be in timestamp order.
func replay(keys []key, committed []*call) model {
	m := model{keys, map[key][]version{}}
	for _, k := range keys {
		m.versions[k] = []version{{}}
	}
	for _, c := range committed {
		for _, k := range c.keys() {
			versions := m.versions[k]
			after, failures := run(c.ops, k, versions[len(versions)-1])
			if failures != nil {
				failf("the transaction at %s committed, but fails on %s with %s", c.committed, k, failures)
			}
			m.versions[k] = append(versions, version{c.committed, after, c})
		}
	}
	return m
}

// indexAt returns which of a key's versions an instant sees.
func (m model) indexAt(k key, ts base.Timestamp) int {
	if later := slices.IndexFunc(m.versions[k], func(v version) bool { return v.ts > ts }); later >= 0 {
		return later - 1
	}
	return len(m.versions[k]) - 1
}

func (m model) rowAt(k key, ts base.Timestamp) *row { return m.versions[k][m.indexAt(k, ts)].row }

func (m model) keysIn(span base.Span) []key {
	return slices.DeleteFunc(slices.Clone(m.keys), func(k key) bool { return !span.Contains(k.encoded) })
}

func (m model) render(span base.Span, ts base.Timestamp) (text string) {
	for _, k := range m.keysIn(span) {
		text += m.rowAt(k, ts).line(base.NDJSON)
	}
	return text
}

func (m model) totals(span base.Span, ts base.Timestamp) (t base.Totals) {
	for _, k := range m.keysIn(span) {
		if r := m.rowAt(k, ts); r != nil {
			t.Rows++
			for f := range t.In {
				t.In[f] = withLine(t.In[f], r.line(base.Format(f)))
			}
		}
	}
	return t
}

func withLine(s base.Size, line string) base.Size {
	return base.Size{Bytes: s.Bytes + int64(len(line)), Checksum: s.Checksum + uint64(crc32.ChecksumIEEE([]byte(line)))}
}
