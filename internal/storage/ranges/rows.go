package ranges

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Version is a row with the timestamp of the transaction that wrote it.
// The zero value is an absent row.
type Version struct {
	TS  base.Timestamp
	Row schema.Row
	// link is nil unless it is a current row on which history may depend.
	link link
}

// Current returns the newest version of a row. get is a [statemachine.Store]'s Get.
func Current(get func(key string) []byte, key base.Key) Version {
	return decodeVersion(get(statemachine.RowSpace + string(key)))
}

func (v Version) encode() []byte {
	kind := plainRow
	if v.link != nil {
		kind = linkedRow
	}
	return append(beginRecord(kind, v.TS, v.link, len(v.Row)), v.Row...)
}

// decodeVersion takes a record that has a whole row, or nil.
func decodeVersion(value []byte) Version {
	if value == nil {
		return Version{}
	}
	r := decodeRecord(value)
	return Version{r.ts, r.body, r.note}
}

func appendTimestamp(dst []byte, ts base.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(ts))
}

// floor is the timestamp that the next write to a row must exceed.
func (r *Range) floor(v Version) base.Timestamp {
	if v.Row == nil {
		return max(r.state.HighestDelete, r.state.LastSeal)
	}
	return max(v.TS, r.state.LastSeal)
}

// check returns why w cannot be applied to old, or else appends the sums that it makes.
func (r *Range) check(sums []columnSum, w *Write, old Version) ([]columnSum, *base.Error) {
	if w.IfVersion != nil && *w.IfVersion != old.TS {
		return nil, w.VersionOp.Blame(base.Errorf(base.ConditionFailed, "%s has version %s, not %s",
			describe(r.table, w.Key), old.TS, *w.IfVersion))
	}
	if w.Rival != 0 {
		return nil, w.Rival.Blame(base.Errorf(base.ConditionFailed, "%s has version %s, and the operation asks for another", describe(r.table, w.Key), old.TS))
	}
	if failure := r.checkSets(w, old.Row); failure != nil {
		return nil, r.failingUpdate(w, old.Row).Blame(failure)
	}
	return appendSums(sums, r.table, w.Key, old.Row, w.Adds)
}

// evaluate returns the row that w makes of old, or why it cannot be applied.
func (r *Range) evaluate(w *Write, old Version) (schema.Row, *base.Error) {
	sums, failure := r.check(make([]columnSum, 0, usualSums), w, old)
	switch {
	case failure != nil:
		return nil, failure
	case !w.Replace && len(w.Sets) > 0:
		return r.table.Assign(withSums(r.table, old.Row, sums), w.Sets), nil
	case !w.Replace:
		return withSums(r.table, old.Row, sums), nil
	case len(w.Row) == 0:
		return nil, nil
	}
	return w.Row, nil
}

// To returns row with the addition made. key is only for the message of a failure.
func (a Add) To(table *schema.Table, key base.Key, row schema.Row) (schema.Row, *base.Error) {
	return addAll(table, key, row, []Add{a})
}

// addAll makes additions in order. It copies the row once for each column, since one write may add thousands of times to a long row.
func addAll(table *schema.Table, key base.Key, row schema.Row, adds []Add) (schema.Row, *base.Error) {
	sums, failure := appendSums(make([]columnSum, 0, usualSums), table, key, row, adds)
	if failure != nil {
		return nil, failure
	}
	return withSums(table, row, sums), nil
}

// columnSum is the value that some additions leave in a column.
type columnSum struct {
	column int
	value  schema.Number
}

// usualSums of them fit on the stack.
const usualSums = 4

func appendSums(sums []columnSum, table *schema.Table, key base.Key, row schema.Row, adds []Add) ([]columnSum, *base.Error) {
	for _, a := range adds {
		if len(row) == 0 {
			return nil, a.Op.Blame(base.Errorf(base.ConditionFailed, "cannot add to %s: it does not exist", describe(table, key)))
		}
		i := slices.IndexFunc(sums, func(s columnSum) bool { return s.column == a.Column })
		if i < 0 {
			value, ok := table.Number(row, a.Column)
			if !ok {
				return nil, a.failsOnNull(table, key)
			}
			i, sums = len(sums), append(sums, columnSum{a.Column, value})
		}
		var failure *base.Error
		sums[i].value, failure = a.sum(table, key, sums[i].value)
		if failure != nil {
			return nil, failure
		}
	}
	return sums, nil
}

func (a *Add) sum(table *schema.Table, key base.Key, value schema.Number) (schema.Number, *base.Error) {
	sum, fits := table.Sum(a.Column, value, a.Delta)
	switch {
	case !fits:
		return sum, a.fails(table, key, base.Overflow, "the sum does not fit")
	case a.Min != nil && sum.Less(*a.Min):
		return sum, a.fails(table, key, base.ConditionFailed, `the sum would be below its "min"`)
	}
	return sum, nil
}

func (a *Add) failsOnNull(table *schema.Table, key base.Key) *base.Error {
	return a.fails(table, key, base.ConditionFailed, "it is null")
}

func (a *Add) fails(table *schema.Table, key base.Key, code base.Code, why string) *base.Error {
	return a.Op.Blame(base.Errorf(code, "cannot add to column %q of %s: %s", table.Definition().Columns[a.Column].Name, describe(table, key), why))
}

func withSums(table *schema.Table, row schema.Row, sums []columnSum) schema.Row {
	for _, s := range sums {
		row = table.WithNumber(row, s.column, s.value)
	}
	return row
}

func describe(table *schema.Table, key base.Key) string {
	text, _ := table.AppendKeyJSON(nil, key.PrimaryKey()) // the key came from the same table
	return fmt.Sprintf("row %s of %s", text, table.Definition().Name)
}

// replace is the only place where a row changes. A nil row deletes.
func (r *Range) replace(key base.Key, old Version, ts base.Timestamp, row schema.Row) Version {
	if ts <= old.TS {
		panic(fmt.Sprintf("range %d: write at %s under version %s", r.state.Descriptor.ID, ts, old.TS))
	}
	r.state.HighestWrite = max(r.state.HighestWrite, ts)
	r.noteWrite(key, old.former(), ts, row)
	if r.recent != nil && (r.locks[key] == nil || r.locks[key].preview == nil) { // a preview has kept it already
		r.recent.note(key, old, ts)
	}

	segment := segmentOf(r.state.Segments, key)
	revision := r.state.Segments[segment].Revision
	change, oldBytes := r.measureChange(revision, old.Row, row)
	next := Version{TS: ts, Row: row}
	if old.Row != nil {
		next.link = r.keep(key, old, next, oldBytes)
	}
	var value []byte
	stored := statemachine.RowSpace + string(key)
	if row == nil {
		r.state.HighestDelete = max(r.state.HighestDelete, ts)
		r.store.Delete(stored)
	} else {
		r.state.Spared = false
		value = next.encode()
		statemachine.SetRow(r.store, stored, value, statemachine.Change{Table: r.columns, Base: old.TS, Old: old.Row, New: row})
	}
	if r.recording != nil {
		r.recording.note(stored, old, ts, r.state.LastArmed, value)
	}
	now := decodeVersion(value)
	r.countForPins(key, ts, func(other base.Revision) base.Totals {
		if other == revision {
			return change
		}
		theirs, _ := r.measureChange(other, old.Row, row)
		return theirs
	})
	versions := &r.state.Segments[segment].Versions
	*versions = versions.minus(sumOfVersion(old)).plus(sumOfVersion(now))
	r.count(segment, ts, change)
	if revision != r.columns.Revision() {
		r.countGrowth(key, len(row)-len(old.Row))
	}
	return now
}
