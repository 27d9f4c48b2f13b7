package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// One table has its columns changed again and again. Besides its key it has a count, and at times the columns x and y.

// ChangingColumns is that table's first definition, without its name or braces.
const ChangingColumns = `"primary_key":["id"],"columns":[{"name":"x","type":"int64"},{"name":"id","type":"int64"},{"name":"count","type":"int64"}]`

// columnCycle is the changes that are made to it in turn.
var columnCycle = []struct{ drop, add string }{{"", "y"}, {"x", ""}, {"y", "x"}, {"x", "x"}}

// ChangeTo returns the body of the request that leads to a revision.
func ChangeTo(revision int) []byte {
	step, body := columnCycle[(revision-1)%len(columnCycle)], []byte(`{"drop_columns":[`)
	if step.drop != "" {
		body = fmt.Appendf(body, "%q", step.drop)
	}
	body = append(body, `],"add_columns":[`...)
	if step.add != "" {
		body = fmt.Appendf(body, `{"name":%q,"type":"int64"}`, step.add)
	}
	return append(body, "]}"...)
}

// ColumnsAt returns the table's columns after so many changes, and the change that added each.
func ColumnsAt(revision int) (names []string, added map[string]int) {
	names, added = []string{"x", "id", "count"}, map[string]int{}
	for i := range revision {
		step := columnCycle[i%len(columnCycle)]
		names = slices.DeleteFunc(names, func(name string) bool { return name == step.drop })
		if step.add != "" {
			names, added[step.add] = append(names, step.add), i+1
		}
	}
	return names, added
}

// CellWrite puts a row, or else adds to one of its columns.
type CellWrite struct {
	ID    int64
	Put   map[string]int64 `json:",omitempty"`
	AddTo string           `json:",omitempty"`
}

// ColumnEvent is something that a client did to that table. Its span covers all tries.
type ColumnEvent struct {
	Call
	Revision int         `json:",omitempty"` // that a change led to
	Writes   []CellWrite `json:",omitempty"` // of a transaction
	Rows     string      `json:",omitempty"` // of a read or an export, as NDJSON
	Whole    bool        `json:",omitempty"` // they are an export's
	TS       uint64      `json:",omitempty"` // of the commit, the row or the export
	// Repeat is the answer to a copy of the transaction that was sent later.
	Repeat *Attempt `json:",omitempty"`
}

// changingRow is a row of the replay. It was put at some revision from least to most.
type changingRow struct {
	values      map[string]int64
	least, most int
}

type columnChecker struct {
	*checker
	events  []*ColumnEvent // in timestamp order
	changes []Span
	replay  map[int64]changingRow
}

// revisionsDuring returns the first and the last revision that the table may have had during a call.
func (c *columnChecker) revisionsDuring(call Span) (least, most int) {
	for _, change := range c.changes {
		if change.End < call.Start {
			least++
		}
		if change.Start <= call.End {
			most++
		}
	}
	return least, most
}

func (c *checker) checkColumns(events []*ColumnEvent) {
	cc := columnChecker{checker: c, events: events, replay: map[int64]changingRow{}}
	for _, e := range events {
		if e.Revision != 0 {
			cc.changes = append(cc.changes, e.Span)
			if !e.OK() {
				cc.changes[e.Revision-1].End = forever
			}
		}
	}
	c.ColumnChanges = len(cc.changes)
	slices.SortStableFunc(events, func(a, b *ColumnEvent) int { return cmp.Or(cmp.Compare(a.TS, b.TS), len(b.Writes)-len(a.Writes)) })
	for _, e := range events {
		if e.Writes != nil {
			cc.apply(e)
		} else if e.Revision == 0 {
			cc.checkRows(e)
		}
	}
}

func (c *columnChecker) apply(e *ColumnEvent) {
	least, most := c.revisionsDuring(e.Span)
	if e.Repeat != nil && (e.Repeat.TS != e.TS || e.Repeat.Status != e.Status) {
		c.broke(AtMostOnce, "%+v got %v, and then %v", e.Writes, e.Call, e.Repeat.Call)
	}
	if !e.OK() {
		if !c.mayRefuse(e, least, most) {
			c.broke(RightColumns, "%+v, sent at revisions %d to %d, got %v", e.Writes, least, most, e.Call)
		}
		return
	}
	for _, w := range e.Writes {
		if w.Put != nil {
			c.replay[w.ID] = changingRow{maps.Clone(w.Put), least, most}
		} else if _, has := c.replay[w.ID].values[w.AddTo]; has {
			c.replay[w.ID].values[w.AddTo]++
		} else {
			c.broke(RightColumns, "%+v added to a null: %v", e.Writes, e.Call)
		}
	}
}

// mayRefuse reports whether a transaction does not suit the columns of some revision, or adds to one that may be null.
func (c *columnChecker) mayRefuse(e *ColumnEvent, least, most int) bool {
	w := e.Writes[0]
	blames := func(column string) bool { return strings.Contains(e.Message, `"`+column+`"`) }
	for revision := least; revision <= most && e.Status == 400; revision++ {
		names, _ := ColumnsAt(revision)
		if _, put := w.Put["x"]; w.Put != nil && !put && names[0] == "x" && blames("x") { // the first x cannot be null
			return true
		}
		for _, name := range [...]string{"x", "y"} {
			if _, put := w.Put[name]; (put || w.AddTo == name) && !slices.Contains(names, name) && blames(name) {
				return true
			}
		}
	}
	return e.Code == "condition_failed" && w.Put == nil && w.AddTo != "count" && c.mayBeNull(w, e.Span, most)
}

// mayBeNull reports whether some put that an add may have met during its call left no value in the column, as that is at a revision.
func (c *columnChecker) mayBeNull(add CellWrite, call Span, revision int) bool {
	_, added := ColumnsAt(revision)
	for _, e := range slices.Backward(c.events) {
		i := slices.IndexFunc(e.Writes, func(w CellWrite) bool { return w.ID == add.ID && w.Put != nil })
		if i < 0 || !e.OK() || e.Start > call.End {
			continue
		}
		_, has := e.Writes[i].Put[add.AddTo]
		if least, _ := c.revisionsDuring(e.Span); !has || least < added[add.AddTo] {
			return true
		}
		if e.End < call.Start {
			return false
		}
	}
	return true
}

func (c *columnChecker) checkRows(e *ColumnEvent) {
	lines := strings.Fields(e.Rows)
	least, most := c.revisionsDuring(e.Span)
	for revision := least; revision <= most && (!e.Whole || len(lines) == len(c.replay)); revision++ {
		if !slices.ContainsFunc(lines, func(line string) bool { return !c.fits(line, revision) }) {
			return
		}
	}
	c.broke(RightColumns, "%v, at revisions %d to %d and timestamp %d, has\n%s\nbut the replay has %v", e.Call, least, most, e.TS, e.Rows, c.replay)
}

// fits reports whether a line is its row in the replay, as some revision shows it.
func (c *columnChecker) fits(line string, revision int) bool {
	var got map[string]*int64
	if json.Unmarshal([]byte(line), &got) != nil || got["id"] == nil {
		return false
	}
	names, added := ColumnsAt(revision)
	row := c.replay[*got["id"]]
	var members []string
	for _, name := range names {
		text := "null"
		if value, has := row.values[name]; has && (row.least >= added[name] || row.most >= added[name] && got[name] != nil) {
			text = fmt.Sprint(value)
		}
		members = append(members, fmt.Sprintf("%q:%s", name, text))
	}
	return line == "{"+strings.Join(members, ",")+"}"
}
