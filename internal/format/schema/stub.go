package schema

import (
	"fmt"
	"slices"
)

// AppendStub appends a row in which all columns but the key's and an order's have fillers, and which ends with the last of those.
// It serves only for its key, and for a filter that [Selection.TestsOnly] that order.
func (t *Table) AppendStub(dst []byte, order Order, row Row) []byte {
	for i := range max(slices.Max(order), slices.Max(t.key)) + 1 {
		c := &t.columns[i]
		rest := c.skip(row)
		if slices.Contains(order, i) || slices.Contains(t.key, i) {
			dst = append(dst, row[:len(row)-len(rest)]...)
		} else {
			dst = c.appendFiller(dst)
		}
		row = rest
	}
	return dst
}

// TestsOnly reports whether the selection tests no other columns than the key's and an order's.
func (s *Selection) TestsOnly(order Order) bool {
	return !slices.ContainsFunc(s.tests, func(t test) bool {
		return !slices.Contains(order, t.column) && !slices.Contains(s.source.key, t.column)
	})
}

// GoesBy reports whether rows that have one sort key in an order are selected alike.
func (s *Selection) GoesBy(order Order) bool {
	return !slices.ContainsFunc(s.tests, func(t test) bool { return !slices.Contains(order, t.column) })
}

// Projection names a choice of a table's columns, at one revision.
type Projection string

// Projection returns the name of the columns that the selection shows.
func (s *Selection) Projection() Projection {
	var hidden []int
	for i, shown := range s.shown {
		if !shown {
			hidden = append(hidden, i)
		}
	}
	return Projection(fmt.Sprint(hidden))
}
