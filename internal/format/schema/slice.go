package schema

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// Limits on a [Slice].
const (
	MaxConditions = 64
	MaxWhereBytes = 32 << 10 // of all the conditions' values, as JSON
)

// Selection is a table seen through some slices. It is immutable and safe for concurrent use.
type Selection struct {
	source, table *Table
	changes       *Table // see [Selection.Changes]
	shown         []bool // by the source's column
	tests         []test // in the order of the source's columns, and at most one for each
}

// Select checks some slices and applies them in turn. To each, the columns that earlier ones leave out do not exist.
func (t *Table) Select(narrowings ...Slice) (*Selection, error) {
	s, tests := &Selection{source: t, table: t}, map[int]test{}
	for _, slice := range narrowings {
		if err := slice.CheckSize(); err != nil {
			return nil, err
		}
		for _, c := range slice.Where {
			next, err := s.table.compileCondition(c)
			if err != nil {
				return nil, err
			}
			next.column = t.byName[c.Column]
			if earlier, ok := tests[next.column]; ok {
				next = next.and(earlier)
			}
			tests[next.column] = next
		}
		var err error
		if s.table, err = s.table.project(slice.Columns); err != nil {
			return nil, err
		}
	}
	for _, i := range slices.Sorted(maps.Keys(tests)) {
		s.tests = append(s.tests, tests[i])
	}
	for _, c := range t.columns {
		_, shown := s.table.byName[c.name]
		s.shown = append(s.shown, shown)
	}
	return s, nil
}

// IsZero reports whether the slice names no column and no condition, and so is the whole table.
func (s Slice) IsZero() bool { return len(s.Columns) == 0 && len(s.Where) == 0 }

// CheckSize refuses a slice that is over a limit.
func (s Slice) CheckSize() error {
	bytes := 0
	for _, c := range s.Where {
		bytes += len(c.Value)
	}
	switch {
	case len(s.Columns) > MaxColumns:
		return badRequest(`"columns" may have %d names, not %d`, MaxColumns, len(s.Columns))
	case len(s.Where) > MaxConditions:
		return badRequest(`"where" may have %d conditions, not %d`, MaxConditions, len(s.Where))
	case bytes > MaxWhereBytes:
		return badRequest(`the values in "where" take %d bytes as JSON; the limit is %d`, bytes, MaxWhereBytes)
	}
	return nil
}

// project returns the table with only some of its columns, or with all if none is named.
func (t *Table) project(names []string) (*Table, error) {
	if len(names) == 0 {
		return t, nil
	}
	named := map[string]bool{}
	for _, name := range names {
		if _, ok := t.byName[name]; !ok {
			return nil, t.unknownColumn(name)
		}
		named[name] = true
	}
	def := t.Definition()
	for _, name := range def.PrimaryKey {
		if !named[name] {
			return nil, badRequest("the columns must include those of the primary key, but lack %q", name)
		}
	}
	def.Columns = slices.DeleteFunc(def.Columns, func(c Column) bool { return !named[c.Name] })
	return Compile(def)
}

// Source returns the table that the rows are taken from.
func (s *Selection) Source() *Table { return s.source }

// Table returns the table that the selected rows make. It has the source's primary key.
func (s *Selection) Table() *Table { return cmp.Or(s.changes, s.table) }

// IsWhole reports whether the selection has just the source's rows, with every column.
func (s *Selection) IsWhole() bool {
	return len(s.tests) == 0 && s.table.Width() == s.source.Width() && s.changes == nil
}

// AppendIdentity appends bytes that two selections of one table share only if they select the same. How the conditions were ordered or spelt makes no difference.
func (s *Selection) AppendIdentity(dst []byte) []byte {
	dst = fmt.Append(dst, s.shown)
	if s.source.revision > 0 {
		dst = fmt.Appendf(dst, "@%d ", s.source.revision)
	}
	for _, t := range s.tests {
		dst = fmt.Appendf(dst, "%d %t %q %q %q %q", t.column, t.listed, t.values, t.from, t.to, t.except)
	}
	return dst
}

// Filter applies a selection to rows. It is not safe for concurrent use.
type Filter struct {
	*Selection
	scratch []byte
}

// NewFilter returns a filter for one goroutine.
func (s *Selection) NewFilter() *Filter { return &Filter{Selection: s} }

// Passes reports whether a row of the source meets every condition.
func (s *Filter) Passes(row Row) bool {
	at := 0
	for i := range s.tests {
		t := &s.tests[i]
		for ; at < t.column; at++ {
			row = s.source.columns[at].skip(row)
		}
		s.scratch = s.source.columns[at].appendOrdered(s.scratch[:0], row)
		if !t.passes(s.scratch) {
			return false
		}
	}
	return true
}

// Project returns a row of the source as one of the selection's table. It is valid until the next call of a method.
func (s *Filter) Project(row Row) Row {
	if s.table.Width() == s.source.Width() {
		return row
	}
	// The result is scratch, and then what run has ahead of row.
	run := row
	s.scratch = s.scratch[:0]
	for i, hidden := 0, s.source.Width()-s.table.Width(); hidden > 0; i++ {
		rest := s.source.columns[i].skip(row)
		if !s.shown[i] {
			s.scratch, run = append(s.scratch, run[:len(run)-len(row)]...), rest
			hidden--
		}
		row = rest
	}
	s.scratch = append(s.scratch, run...)
	return s.scratch
}

// appendOrdered appends the cell at the start of b in a form that sorts as the values do, of which none is a prefix of another.
// It begins with cellNull or cellPresent. For a type that fits a key, the key's part follows.
func (c *column) appendOrdered(dst, b []byte) []byte {
	b, ok := c.present(b)
	if !ok {
		return append(dst, cellNull)
	}
	dst = append(dst, cellPresent)
	switch c.kind {
	case kindDecimal:
		n, _ := readDecimal(b)
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(n.Hi)^signBit), n.Lo)
	case kindFloat64:
		bits := binary.LittleEndian.Uint64(b)
		if bits&signBit != 0 {
			return binary.BigEndian.AppendUint64(dst, -bits) // which makes -0 equal to 0
		}
		return binary.BigEndian.AppendUint64(dst, bits|signBit)
	case kindBool:
		return append(dst, b[0])
	case kindJSON, kindBytes:
		text, _, _ := readString(b)
		return appendKeyText(dst, text, needsEscape)
	default:
		return c.appendKeyPart(dst, b)
	}
}
