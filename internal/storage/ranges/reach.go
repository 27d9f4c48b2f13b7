package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// reach bounds what some writes can make of the columns that they add to, whichever of them commit and in whatever order.
// Any such value is one row's number plus some of the adds, so it lies between the sum of all the
// negative numbers involved and the sum of all the positive ones.
// If some of them set columns, it also bounds the row's length, under the key wholeRow.
type reach map[int]bounds

const wholeRow = -1

type bounds struct {
	low, high schema.Number
	// A minimum needs a closer bound than low, which is the least of the rows' numbers plus all the negative adds.
	leastRow, debits, minimum schema.Number
	hasRow, hasMinimum        bool
	// For wholeRow, the texts of any row are no longer than the longest whole row's plus all that is set.
	longestRow, set int
}

// reachOf returns the reach of some writes, or nil if one of their adds or sets could fail.
func reachOf(table *schema.Table, writes []*Write) reach {
	r := reach{}
	for _, w := range writes {
		for _, a := range w.Adds {
			r[a.Column] = bounds{}
		}
		if len(w.Sets) > 0 {
			r[wholeRow] = bounds{}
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
	if !r.widenBySets(table, w) {
		return false
	}
	if !w.Replace {
		return true
	}
	for column, b := range r {
		if len(w.Row) == 0 {
			return false
		}
		if column == wholeRow {
			b.longestRow = max(b.longestRow, table.TextBytes(w.Row))
			if !r.includeLength(table, b) {
				return false
			}
		} else if n, present := table.Number(w.Row, column); !present || !r.includeValue(table, column, n) {
			return false
		}
	}
	return true
}

// widenBySets is the part of [reach.widen] for the columns that a write sets.
func (r reach) widenBySets(table *schema.Table, w *Write) bool {
	if len(w.Sets) == 0 {
		return true
	}
	for _, a := range w.Sets {
		if _, addedTo := r[a.Place]; !addedTo {
			continue
		}
		if n, present := table.NumberIn(a.Place, a.Cell); !present || !r.includeValue(table, a.Place, n) {
			return false
		}
	}
	b, known := r[wholeRow]
	b.set += w.setBytes()
	return known && r.includeLength(table, b)
}

// includeLength gives the whole row the bounds b, and reports whether it is still sure to be within its limit.
func (r reach) includeLength(table *schema.Table, b bounds) bool {
	r[wholeRow] = b
	return table.SurelyFits(b.longestRow + b.set)
}

// includeValue allows for a number that takes the place of a column's.
func (r reach) includeValue(table *schema.Table, column int, n schema.Number) bool {
	b := r[column]
	if !b.hasRow || n.Less(b.leastRow) {
		b.leastRow, b.hasRow = n, true
	}
	return r.include(table, column, b, n)
}

// include gives a column the bounds b, widened by n, and reports whether every add still succeeds.
func (r reach) include(table *schema.Table, column int, b bounds, n schema.Number) (fits bool) {
	if n.Negative() {
		b.low, fits = table.Sum(column, b.low, n)
	} else {
		b.high, fits = table.Sum(column, b.high, n)
	}
	r[column] = b
	if fits && b.hasRow && b.hasMinimum {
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
