package schema

import (
	"bytes"
	"iter"

	"github.com/quarrytide/tidemark/internal/format/splice"
)

// CellChange is a place in which two stored rows differ. A column has one place for good, so that identifies it across changes of the table.
type CellChange struct {
	Place int
	At    int // where the cell begins in the old row
	// Old and New point into the rows. A row that ends early has empty cells, which differ from nulls.
	Old, New []byte
}

// CutCell returns the cell at a place, and what follows it, given a stored row from that place on.
// Whatever a row of a later revision has beyond the table's places counts as one more cell.
func (t *Table) CutCell(place int, rest []byte) (cell, after []byte) {
	if places := t.Places().columns; len(rest) > 0 && place < len(places) {
		after = places[place].skip(rest)
	}
	return rest[:len(rest)-len(after)], after
}

// ChangedCells yields, in order, the cells whose bytes differ between two stored rows. Dropped columns count too.
func (t *Table) ChangedCells(old, row Row) iter.Seq[CellChange] {
	return func(yield func(CellChange) bool) {
		old, row := []byte(old), []byte(row)
		for c := (CellChange{}); len(old)+len(row) > 0; c.Place++ {
			c.Old, old = t.CutCell(c.Place, old)
			c.New, row = t.CutCell(c.Place, row)
			if !bytes.Equal(c.Old, c.New) && (!yield(c) || bytes.Equal(old, row)) {
				return
			}
			c.At += len(c.Old)
		}
	}
}

// AppendSplice appends a [splice] script that turns one stored row into another, by replacing the cells that differ.
// It gives up, and reports false, once their new values come to more than so many bytes.
func (t *Table) AppendSplice(dst []byte, old, row Row, mostBytes int) (_ []byte, ok bool) {
	script, end := splice.NewBuilder(dst), 0
	for c := range t.ChangedCells(old, row) {
		mostBytes -= len(c.New)
		if mostBytes < 0 {
			return dst, false
		}
		script.Keep(c.At - end)
		script.Replace(len(c.Old), c.New)
		end = c.At + len(c.Old)
	}
	return script.Script(), true
}

// SpliceCells applies a script of [Table.AppendSplice], or several that were composed, to another row than it was made from.
// The cells that it replaces may have any length there. If those that it keeps have other lengths, it returns no row of the table, or panics.
func (t *Table) SpliceCells(old Row, script []byte) (row Row) {
	place, rest := 0, []byte(old)
	for kept, text := range splice.Insertions(script) {
		for end := len(row) + kept; len(row) < end && len(rest) > 0; place++ {
			var cell []byte
			cell, rest = t.CutCell(place, rest)
			row = append(row, cell...)
		}
		for row = append(row, text...); len(text) > 0; place++ {
			_, text = t.CutCell(place, text)
			_, rest = t.CutCell(place, rest)
		}
	}
	return append(row, rest...)
}
