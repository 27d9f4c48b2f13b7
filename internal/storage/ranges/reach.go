package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// reach bounds what some writes can make of the columns that they add to, whichever of them commit and in whatever order.
// Any such value is one row's number plus some of the adds, so it lies between the sum of all the
// negative numbers involved and the sum of all the positive ones.
type reach map[int]bounds

type bounds struct {
	low, high schema.Number
	// A minimum needs a closer bound than low, which is the least of the rows' numbers plus all the negative adds.
	leastRow, debits, minimum schema.Number
	hasRow, hasMinimum        bool
}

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
		b, known := r[a.Column]
		if a.Delta.Negative() {
			b.debits, _ = table.Sum(a.Column, b.debits, a.Delta) // it fits if low does
		}
		if a.Min != nil && (!b.hasMinimum || b.minimum.Less(*a.Min)) {
			b.minimum, b.hasMinimum = *a.Min, true
		}
		if !known || !r.include(table, a.Column, b, a.Delta) {
			return false
		}
	}
	if !w.Replace {
		return true
	}
	for column, b := range r {
		if len(w.Row) == 0 {
			return false
		}
		n, present := table.Number(w.Row, column)
		if !b.hasRow || n.Less(b.leastRow) {
			b.leastRow, b.hasRow = n, true
		}
		if !present || !r.include(table, column, b, n) {
			return false
		}
	}
	return true
}

// include gives a column the bounds b, widened by n, and reports whether every add still succeeds.
func (r reach) include(table *schema.Table, column int, b bounds, n schema.Number) (fits bool) {
	if n.Negative() {
		b.low, fits = table.Sum(column, b.low, n)
	} else {
		b.high, fits = table.Sum(column, b.high, n)
	}
	if r[column] = b; fits && b.hasRow && b.hasMinimum {
		least, _ := table.Sum(column, b.leastRow, b.debits) // it lies between low and high
		return !least.Less(b.minimum)
	}
	return fits
}

// fallsShort reports whether w would pass one of its minimums, whichever of the held writes came before it.
func fallsShort(table *schema.Table, held []*Write, w *Write) bool {
	if !slices.ContainsFunc(w.Adds, func(a Add) bool { return a.Min != nil }) {
		return false
	}
	var columns Write
	for _, a := range w.Adds {
		columns.Adds = append(columns.Adds, Add{Column: a.Column})
	}
	r := reachOf(table, append(held, &columns))
	return r != nil && slices.ContainsFunc(w.Adds, func(a Add) bool {
		most, fits := table.Sum(a.Column, r[a.Column].high, a.Delta)
		if _, bounded := r[a.Column]; !bounded || !fits {
			delete(r, a.Column)
			return false
		}
		r[a.Column] = bounds{high: most}
		return a.Min != nil && most.Less(*a.Min)
	})
}
