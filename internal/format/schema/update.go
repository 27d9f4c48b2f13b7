package schema

import (
	"bytes"

	"github.com/quarrytide/tidemark/internal/base"
)

// ParseAssignments reads a JSON object that gives values to one or more columns outside the key. They come back in the order of their places.
// It refuses what [Table.ParseRow] would, and unless yearZero is set, what [Table.CheckWritable] would.
func (t *Table) ParseAssignments(jsonObject []byte, yearZero bool) ([]Assignment, error) {
	p := t.newJSONParser(jsonObject)
	defer p.release()
	if err := p.readObject(nonKey); err != nil {
		return nil, err
	}
	if len(p.data) == 0 {
		return nil, badRequest(`"set" must name at least one column`)
	}
	var all []Assignment
	data := bytes.Clone(p.data)
	for i, at := range p.cells {
		cell := data[at.start:at.end:at.end]
		if len(cell) == 0 {
			continue
		}
		if c := &t.columns[i]; c.kind == kindTimestamp && !yearZero {
			if err := c.checkWritable(cell); err != nil {
				return nil, err
			}
		}
		all = append(all, Assignment{t.Place(i), cell})
	}
	return all, nil
}

// Assign returns a copy of a stored row with some new cells, whose places must rise. t must be a [Table.Places].
func (t *Table) Assign(stored Row, all []Assignment) Row {
	size := len(stored)
	for _, a := range all {
		size += len(a.Cell)
	}
	out, rest, place := make(Row, 0, size), []byte(stored), 0
	for _, a := range all {
		run, nulls := rest, 0
		for ; place < a.Place; place++ {
			if len(rest) == 0 { // the row was stored before that column was added
				nulls++
			} else {
				rest = t.columns[place].skip(rest)
			}
		}
		out = append(out, run[:len(run)-len(rest)]...)
		out = append(append(out, make([]byte, nulls)...), a.Cell...)
		if len(rest) > 0 {
			rest = t.columns[place].skip(rest)
		}
		place++
	}
	return append(out, rest...)
}

// NumberIn returns the value in a cell of an int64 or decimal column, or false if it is null.
func (t *Table) NumberIn(column int, cell []byte) (Number, bool) {
	return t.columns[column].number(cell)
}

// NumberCell returns the cell of an int64 or decimal column that has n, which must fit.
func (t *Table) NumberCell(column int, n Number) []byte {
	return t.columns[column].appendNumberCell(nil, n)
}

// TextBytes returns the length of a stored row's cells of strings, JSON and bytes. No addition to a number changes that. t must be a [Table.Places].
func (t *Table) TextBytes(stored Row) (n int) {
	for i := 0; i < len(t.columns) && len(stored) > 0; i++ {
		rest := t.columns[i].skip(stored)
		if t.columns[i].isText() {
			n += len(stored) - len(rest)
		}
		stored = rest
	}
	return n
}

func (c *column) isText() bool { return c.kind.in(1<<kindString | 1<<kindJSON | 1<<kindBytes) }

// SurelyFits reports whether every row with at most so many [Table.TextBytes] is within the limit on rows, at this revision and all earlier ones. t must be a [Table.Places].
func (t *Table) SurelyFits(textBytes int) bool {
	cells, _ := t.StoredBound()
	return t.fixedBytes+mostEscapeBytes*(textBytes+int(cells)) <= MaxRowBytes
}

// CheckStoredSize refuses a stored row that is over the limit on rows, as the table shows it.
func (t *Table) CheckStoredSize(stored Row) *base.Error {
	scratch := spareRows.Get().(*[]byte)
	defer spareRows.Put(scratch)
	row, _ := t.FromStored(scratch, stored)
	return base.AsError(t.checkSize(row, false))
}

// AppendAssignment appends a member of a JSON object, which is the inverse of [Table.ParseAssignments] for one column. It fails if the table has dropped that.
func (t *Table) AppendAssignment(dst []byte, a Assignment) (_ []byte, ok bool) {
	if !t.shows(a.Place) {
		return dst, false
	}
	c := &t.Places().columns[a.Place]
	dst = append(append(dst, c.member...), ':')
	value, present := c.present(a.Cell)
	if !present {
		return append(dst, "null"...), true
	}
	dst, _ = c.appendJSON(dst, value)
	return dst, true
}
