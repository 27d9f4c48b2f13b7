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

// Touches returns the records of the rows that an encoded command writes, and whether what it does depends on what they were.
func Touches(command []byte) (keys []string, depends bool) {
	var c Command
	var writes []Write
	switch {
	case len(command) == 0 || c.decode(command) != nil:
	case c.OnePhase != nil:
		writes = c.OnePhase.Writes
	case c.Prepare != nil:
		writes = c.Prepare.Writes
	}
	for _, w := range writes {
		keys, depends = append(keys, statemachine.RowSpace+string(w.Key)), depends || w.IfVersion != nil || len(w.Adds) > 0
	}
	return keys, depends
}
