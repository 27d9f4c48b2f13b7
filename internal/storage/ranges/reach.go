package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// reach bounds what some writes can make of the columns that they add to, whichever of them commit and in whatever order.
// Any such value is one row's number plus some of the adds, so it lies between the sum of all the
// negative numbers involved and the sum of all the positive ones.
type reach map[int]bounds

type bounds struct{ low, high schema.Number }

// reachOf returns the reach of some writes, or nil if one of their adds could fail.
func reachOf(table *schema.Table, writes []*Write) reach {
	r := reach{}
	for _, w := range writes {
		for _, a := range w.Adds {
			r[a.Column] = bounds{}
		}
	}
	if slices.ContainsFunc(writes, func(w *Write) bool { return !r.widen(table, w) }) {
		return nil
	}
	return r
}

// widen extends the bounds to allow for one more write. If it reports false, r must not be used again.
func (r reach) widen(table *schema.Table, w *Write) bool {
	for _, a := range w.Adds {
		if !r.include(table, a.Column, a.Delta) {
			return false
		}
	}
	if !w.Replace {
		return true
	}
	for column := range r {
		if len(w.Row) == 0 {
			return false
		}
		if n, present := table.Number(w.Row, column); !present || !r.include(table, column, n) {
			return false
		}
	}
	return true
}

func (r reach) include(table *schema.Table, column int, n schema.Number) (fits bool) {
	b, known := r[column]
	if n.Negative() {
		b.low, fits = table.Sum(column, b.low, n)
	} else {
		b.high, fits = table.Sum(column, b.high, n)
	}
	r[column] = b
	return known && fits
}
