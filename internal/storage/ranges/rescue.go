package ranges

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// This file shows an operator what a replica has that will never serve again.

// TableName returns the name with which the range's table was created.
func (r *Range) TableName() string { return r.state.Table.Name }

// AppendRowLine appends the NDJSON of one of the records that [RowsOf] names.
func (r *Range) AppendRowLine(dst, record []byte) []byte {
	return r.columns.AppendLine(dst, base.NDJSON, r.shown(decodeVersion(record).Row))
}

func (r *Range) shown(stored schema.Row) schema.Row {
	row, _ := r.columns.FromStored(new([]byte), stored) // no row is of a later revision than its range
	return row
}

// AppendPendingLines appends a line of JSON for each write that is prepared and not applied, with the row that it alone would leave.
func (r *Range) AppendPendingLines(dst []byte) []byte {
	for _, txn := range r.gather().Prepared {
		for _, w := range txn.Writes {
			dst = fmt.Appendf(dst, `{"transaction":"%d-%d","known_committed":%t,"key":`, txn.Txn.Coordinator, txn.Txn.Serial, txn.TS != 0)
			dst, _ = r.table.AppendKeyJSON(dst, w.Key.PrimaryKey()) // the key came from the same table
			dst = append(dst, `,"row":`...)
			row, failure := r.evaluate(&w, r.current(w.Key))
			if failure != nil { // it needs an earlier one of these writes
				row = r.current(w.Key).Row
			}
			if row == nil {
				dst = append(dst, "null"...)
			} else {
				dst = r.columns.AppendObject(dst, r.shown(row))
			}
			dst = append(dst, "}\n"...)
		}
	}
	return dst
}

// AppendGuessedLine is like a line of [Range.AppendPendingLines], for a version that a row may have.
func (r *Range) AppendGuessedLine(dst []byte, key string, record []byte) []byte {
	dst = append(dst, `{"known_committed":false,"key":`...)
	dst, _ = r.table.AppendKeyJSON(dst, base.Key(key[len(statemachine.RowSpace):]).PrimaryKey()) // the key came from the same table
	return append(r.columns.AppendObject(append(dst, `,"row":`...), r.shown(decodeVersion(record).Row)), "}\n"...)
}

// Summary is what a replica can tell a meta group that has lost its last entries.
type Summary struct {
	Table   schema.Definition // as it was created
	Changes []schema.Change
	Closed  bool
	Now     base.Time
	Highest base.Timestamp // of its writes and pins
	Pending []Pending
	Naming  *Naming `msg:",omitempty" since:"5"` // only from release 0.5
}

// Pending is an attempt that is prepared, and not known to be decided.
type Pending struct {
	Txn  TxnID
	Keys Bounds
}

// Summarize takes a replica's encoded state, and those of the ranges that its log splits off.
func Summarize(states [][]byte) (all Summary, _ error) {
	var pending []Pending
	for _, encoded := range states {
		s, err := decodeState(encoded)
		if err != nil {
			return all, err
		}
		all = Summary{Table: s.Table, Changes: s.Changes, Closed: s.Closed, Now: s.Now, Highest: max(s.HighestWrite, s.LastArmed)}.With(all)
		for _, txn := range s.Prepared {
			if txn.TS == 0 && len(txn.Writes) > 0 {
				pending = append(pending, Pending{txn.Txn, Bounds{txn.Writes[0].Key, txn.Writes[len(txn.Writes)-1].Key}})
			}
		}
	}
	all.Pending = pending
	return all, nil
}

// With adds what another replica knows of the same table, but for its attempts.
func (s Summary) With(o Summary) Summary {
	if len(o.Changes) > len(s.Changes) {
		s.Changes = o.Changes
	}
	s.Closed, s.Now, s.Highest = s.Closed || o.Closed, max(s.Now, o.Now), max(s.Highest, o.Highest)
	return s
}
