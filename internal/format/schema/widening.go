package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// RefuseWidening returns nil unless a key's next grant on the table may show more than the one that it had.
func (t *Table) RefuseWidening(key string, was, next Slice) *base.Error {
	gains := t.gainsOver(was, next)
	if len(gains) == 0 {
		return nil
	}
	return base.Errorf(base.BadRequest, `this would widen the grant of key %q on table %q by %s: keep those limits, or pass "widen" (--widen) if you mean that`,
		key, t.Definition().Name, strings.Join(gains, ", and "))
}

// gainsOver describes what a slice may show that an earlier one did not, now or after the table has changed. What cannot be ruled out counts.
func (t *Table) gainsOver(was, next Slice) (gains []string) {
	added := slices.DeleteFunc(slices.Clone(next.Columns), func(name string) bool { return slices.Contains(was.Columns, name) })
	switch {
	case len(was.Columns) == 0:
	case len(next.Columns) == 0:
		gains = append(gains, "all other columns, present and future")
	case len(added) > 0:
		gains = append(gains, fmt.Sprintf("the columns %q", added))
	}
	rows, err := t.Select(Slice{Where: next.Where})
	for _, c := range was.Where {
		limit, limitErr := t.Select(Slice{Where: []Condition{c}})
		if err != nil || limitErr != nil || !rows.Within(limit) {
			return append(gains, fmt.Sprintf("rows that its condition on %q leaves out", c.Column))
		}
	}
	return gains
}
