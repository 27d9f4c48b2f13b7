package meta

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A change replaces a key's lists, so a limit that it fails to repeat would be gone. It may therefore show more of a table that the key
// has only if it says so. That is judged as the change is applied, so no other change can come between the check and its effect.
// A table that the key lacks has no limit to lose, and the change names it.

// WideningSince is the first format in which a change needs [KeyChange.Widen].
const WideningSince base.Version = 6

// vetWidening refuses a change that would show more of a table without saying so. The grants of next must fit their tables.
func (m *Machine) vetWidening(c *KeyChange, was, next *Key) *Result {
	if m.Format < WideningSince || c.Widen {
		return nil
	}
	for _, g := range was.Grants {
		t := m.table(g.Table)
		if t == nil || !next.MayUse(g.Table) {
			continue
		}
		gains := gainsOver(mustCompile(t.Definition), g.Slice, next.Granted(g.Table))
		if len(gains) > 0 {
			return new(failure(base.BadRequest, `this would widen the grant of key %q on table %q by %s: keep those limits, or pass "widen" (--widen) if you mean that`,
				was.Name, g.Table, strings.Join(gains, ", and ")))
		}
	}
	return nil
}

// gainsOver describes what a slice may show that an earlier one did not, now or after the table has changed. What cannot be ruled out counts.
func gainsOver(table *schema.Table, was, next schema.Slice) (gains []string) {
	added := slices.DeleteFunc(slices.Clone(next.Columns), func(name string) bool { return slices.Contains(was.Columns, name) })
	switch {
	case len(was.Columns) == 0:
	case len(next.Columns) == 0:
		gains = append(gains, "all other columns, present and future")
	case len(added) > 0:
		gains = append(gains, fmt.Sprintf("the columns %q", added))
	}
	rows, err := table.Select(schema.Slice{Where: next.Where})
	for _, c := range was.Where {
		limit, limitErr := table.Select(schema.Slice{Where: []schema.Condition{c}})
		if err != nil || limitErr != nil || !rows.Within(limit) {
			return append(gains, fmt.Sprintf("rows that its condition on %q leaves out", c.Column))
		}
	}
	return gains
}
