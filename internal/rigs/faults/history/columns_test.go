package history

import (
	"testing"
	"time"
)

func TestEachLieAboutColumnsIsCaught(t *testing.T) {
	const put, late, read, export = 0, 4, 5, 6
	failAdd := func(at time.Duration) func([]*ColumnEvent) {
		return func(e []*ColumnEvent) {
			e[late].Call, e[late].Writes[0].AddTo = call(at, at, 409, "condition_failed"), "x"
		}
	}
	for name, lie := range map[string]struct {
		promise Promise
		tell    func([]*ColumnEvent)
	}{
		"none":                         {"", func([]*ColumnEvent) {}},
		"a dropped value is back":      {RightColumns, func(e []*ColumnEvent) { e[read].Rows = `{"id":1,"count":0,"x":7}` }},
		"a dropped column is served":   {RightColumns, func(e []*ColumnEvent) { e[read].Rows = e[export].Rows }},
		"a value is erased too soon":   {RightColumns, func(e []*ColumnEvent) { e[export].Rows = `{"x":0,"id":1,"count":0}` }},
		"an export lacks a row":        {RightColumns, func(e []*ColumnEvent) { e[export].Rows = "" }},
		"a known column is refused":    {RightColumns, func(e []*ColumnEvent) { e[late].Writes[0].AddTo = "x" }},
		"a refusal has another cause":  {RightColumns, func(e []*ColumnEvent) { e[late].Message = "the body is cut short" }},
		"none, since the cell is null": {"", failAdd(9)},
		"a value is called null":       {RightColumns, failAdd(2)},
		"a repeat is refused":          {AtMostOnce, func(e []*ColumnEvent) { e[put].Repeat = &Attempt{Call: call(6, 7, 400, "")} }},
	} {
		story := []*ColumnEvent{
			{Call: call(0, 1, 200, ""), TS: 10, Writes: []CellWrite{{ID: 1, Put: map[string]int64{"id": 1, "count": 0, "x": 7}}}},
			{Call: call(3, 4, 200, ""), Revision: 1}, {Call: call(5, 6, 200, ""), Revision: 2}, {Call: call(7, 8, 200, ""), Revision: 3},
			{Call: call(9, 10, 400, "bad_request"), Writes: []CellWrite{{ID: 1, AddTo: "y"}}},
			{Call: call(9, 10, 200, ""), TS: 10, Rows: `{"id":1,"count":0,"x":null}`},
			{Call: call(2, 2, 200, ""), TS: 15, Rows: `{"x":7,"id":1,"count":0}`, Whole: true},
		}
		story[late].Message = `unknown column "y"`
		lie.tell(story)
		var events []Event
		for _, e := range story {
			events = append(events, Event{Columns: e})
		}
		if broken := Check(events).Broken; len(broken) != min(1, len(lie.promise)) || lie.promise != "" && broken[lie.promise] == nil {
			t.Errorf("%s: the check found %v", name, broken)
		}
	}
}
