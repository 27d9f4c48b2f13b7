package schema

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// A column keeps its place in the stored row for good, so a change of columns rewrites no row. A row that ends early has nulls
// in the places that it lacks. In the place of a dropped column, a new row has a filler: a null, or else a value that is all zeros.
// For a table that has never changed, a stored row is the same as a [Row].

// Places returns a table that has a column for each place, dropped or not. It serves only for a stored row's key and numbers.
func (t *Table) Places() *Table {
	if t.evolution == nil {
		return t
	}
	return t.stored
}

// mostCellBytes is the length of the longest cell without its text, which is a nullable decimal's.
const mostCellBytes = 1 + 2*binary.MaxVarintLen64

// StoredBound returns the most bytes that a stored row has besides its texts, and whether it can have any. No format writes a text in fewer bytes than are stored.
func (t *Table) StoredBound() (bytes int64, hasTexts bool) {
	places := t.Places().columns
	return int64(len(places)) * mostCellBytes, slices.ContainsFunc(places, func(c column) bool { return c.isText() })
}

// Place returns a column's position among [Table.Places]. It is the same at every revision, and no other column ever has it.
func (t *Table) Place(column int) int {
	if t.evolution == nil {
		return column
	}
	return t.places[column]
}

// StoredBytes returns the length of what [Table.ToStored] makes of a row.
func (t *Table) StoredBytes(row Row) int { return len(row) + t.fillerBytes }

// ToStored returns a row of the table as it is stored.
func (t *Table) ToStored(row Row) Row {
	places := t.Places().columns
	if len(places) == len(t.columns) {
		return row
	}
	stored := make(Row, 0, t.StoredBytes(row))
	for i := range places {
		if c := &places[i]; t.shows(i) {
			rest := c.skip(row)
			stored, row = append(stored, row[:len(row)-len(rest)]...), rest
		} else {
			stored = c.appendFiller(stored)
		}
	}
	return stored
}

func (t *Table) shows(place int) bool {
	return t.evolution == nil || t.evolution.places[place].shownAt(t.revision)
}

func (c *column) appendFiller(dst []byte) []byte {
	var zeros [uuidBytes]byte
	return append(dst, zeros[len(c.skip(zeros[:])):]...)
}

// FromStored returns a stored row as a row of the table. That points into stored, or else into *scratch, which it overwrites.
//
// It reports false if the row was written or erased at a later revision, and so may have fillers where the table has columns.
func (t *Table) FromStored(scratch *[]byte, stored Row) (_ Row, ok bool) {
	// The row is out, and then what run has ahead of rest.
	out, run, rest, nulls := (*scratch)[:0], stored, stored, 0
	places := t.Places().columns
	for i := range places {
		switch shown := t.shows(i); {
		case len(rest) == 0 && shown:
			nulls++
		case len(rest) == 0:
		case shown:
			rest = places[i].skip(rest)
		default:
			out, rest = append(out, run[:len(run)-len(rest)]...), places[i].skip(rest)
			run = rest
		}
	}
	run = run[:len(run)-len(rest)]
	if len(out) == 0 && nulls == 0 {
		return run, len(rest) == 0
	}
	*scratch = append(append(out, run...), make([]byte, nulls)...)
	return *scratch, len(rest) == 0
}

var spareRows = sync.Pool{New: func() any { return new([]byte) }}

// MeasureStored is [Table.Measure] for a stored row, of any revision.
func (t *Table) MeasureStored(stored Row) base.Totals {
	if t.revision == 0 { // every stored row begins with its columns
		return t.Measure(stored)
	}
	scratch := spareRows.Get().(*[]byte)
	defer spareRows.Put(scratch)
	row, _ := t.FromStored(scratch, stored)
	return t.Measure(row)
}

// Erase returns a copy of a stored row without the values of the columns that the table has dropped, or nil if the row has none of those.
func (t *Table) Erase(stored Row) Row {
	erased, rest, differs := make(Row, 0, len(stored)+1), stored, false
	places := t.Places().columns
	for i := range places {
		if len(rest) == 0 {
			erased = append(erased, cellNull)
			continue
		}
		next, at := places[i].skip(rest), len(erased)
		cell := rest[:len(rest)-len(next)]
		rest = next
		if t.shows(i) {
			erased = append(erased, cell...)
		} else {
			erased = places[i].appendFiller(erased)
			if string(erased[at:]) != string(cell) {
				differs = true
			}
		}
	}
	if !differs {
		return nil
	}
	return append(erased, rest...)
}
