package schema

import "slices"

// Within reports whether another selection of the same table is sure to have every column and row that s has, whatever the table holds.
func (s *Selection) Within(other *Selection) bool {
	for i, shown := range s.shown {
		if shown && !other.shown[i] {
			return false
		}
	}
	return !slices.ContainsFunc(other.tests, func(outer test) bool {
		own := test{from: firstValue, to: pastValues}
		if i := slices.IndexFunc(s.tests, func(t test) bool { return t.column == outer.column }); i >= 0 {
			own = s.tests[i]
		} else if s.source.columns[outer.column].nullable {
			return true
		}
		return !own.implies(&outer)
	})
}

// implies reports whether o passes all that t does. Bounds are never taken to imply a list.
func (t *test) implies(o *test) bool {
	if t.listed {
		return !slices.ContainsFunc(t.values, func(value string) bool { return !o.passes([]byte(value)) })
	}
	return !o.listed && o.from <= t.from && t.to <= o.to && !slices.ContainsFunc(o.except, func(value string) bool { return t.passes([]byte(value)) })
}
