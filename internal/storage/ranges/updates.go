package ranges

import (
	"maps"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// checkSets returns why a write's columns cannot be set in a row. What it adds need not be counted, since the limit on rows leaves numbers out.
// A later revision of the table only hides cells, or shows nulls that do not count, so a write that has been prepared still passes at its turn.
func (r *Range) checkSets(w *Write, row schema.Row) *base.Error {
	if len(w.Sets) == 0 || len(row) > 0 && (w.Replace || r.table.SurelyFits(len(row)+w.setBytes())) {
		return nil
	}
	_, failure := Updated(r.columns, w.Key, row, w.Sets)
	return failure
}

// failingUpdate returns the operation to blame for a write that fails [Range.checkSets]. Of several, it is one that takes a row which fits past the limit.
// It searches by halves, since thousands may update one long row.
func (r *Range) failingUpdate(w *Write, row schema.Row) base.OpNumber {
	if len(w.Updates) == 0 || len(row) == 0 {
		return w.SetOp
	}
	failing := sort.Search(len(w.Updates)-1, func(i int) bool {
		_, failure := Updated(r.columns, w.Key, row, w.setsOfFirst(i+1))
		return failure != nil
	})
	return w.Updates[failing].Op
}

// setsOfFirst returns what a write's first few updates set together.
func (w *Write) setsOfFirst(updates int) (sets []schema.Assignment) {
	cells := map[int][]byte{}
	for _, u := range w.Updates[:updates] {
		for _, a := range u.Sets {
			cells[a.Place] = a.Cell
		}
	}
	for _, a := range w.Sets {
		if cell, isSet := cells[a.Place]; isSet && len(cell) == 0 {
			cells[a.Place] = a.Cell
		}
	}
	for _, place := range slices.Sorted(maps.Keys(cells)) {
		sets = append(sets, schema.Assignment{Place: place, Cell: cells[place]})
	}
	return sets
}

// Updated returns a stored row with some columns set, or why it cannot have them.
func Updated(table *schema.Table, key base.Key, row schema.Row, sets []schema.Assignment) (schema.Row, *base.Error) {
	if len(row) == 0 {
		return nil, base.Errorf(base.ConditionFailed, "cannot update %s: it does not exist", describe(table, key))
	}
	row = table.Places().Assign(row, sets)
	if failure := table.CheckStoredSize(row); failure != nil {
		return nil, base.Errorf(failure.Code, "cannot update %s: %s", describe(table, key), failure.Message)
	}
	return row, nil
}

// ToCell is [Add.To] for the cell that the same transaction has set.
func (a Add) ToCell(table *schema.Table, key base.Key, cell []byte) ([]byte, *base.Error) {
	value, ok := table.NumberIn(a.Column, cell)
	if !ok {
		return nil, a.failsOnNull(table, key)
	}
	sum, failure := a.sum(table, key, value)
	if failure != nil {
		return nil, failure
	}
	return table.NumberCell(a.Column, sum), nil
}

// setBytes bounds what a write's sets add to a row's [schema.Table.TextBytes].
func (w *Write) setBytes() (n int) {
	for _, a := range w.Sets {
		n += len(a.Cell)
	}
	return n
}
