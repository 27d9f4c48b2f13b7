package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A change replaces a key's lists, so a limit that it fails to repeat would be gone. It may therefore show more of a table that the key
// has only if it says so. That is judged as the change is applied, so no other change can come between the check and its effect.
// A table that the key lacks may have been taken from it since its list was read, so that needs the same word, or the key's present tag.

// WideningSince is the first format in which a change needs [KeyChange.Widen].
const WideningSince base.Version = 6

// staleListsSince is the first format in which a further table may need it too.
const staleListsSince base.Version = 7

// vetFurtherTables refuses a change that may have been made from an outdated listing, if it would give the key a table that it lacks.
func (m *Machine) vetFurtherTables(c *KeyChange, o *Origin, was, next *Key) *Result {
	hasOneListing := was.Revision == 0 && m.history(subject("key", was.Name)).Freed == 0
	if m.Format < staleListsSince || c.Widen || o.IfMatch != nil || hasOneListing {
		return nil
	}
	tables := slices.Clone(next.Tables)
	for _, g := range next.Grants {
		tables = append(tables, g.Table)
	}
	if i := slices.IndexFunc(tables, func(table string) bool { return !was.MayUse(table) }); i >= 0 {
		return new(failure(base.BadRequest, `key %q lacks the table %q, which may have been taken from it since you listed it: `+
			`send the etag of that listing in If-Match, or "widen": true if you mean to give the table in any case`, was.Name, tables[i]))
	}
	return nil
}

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
		if err := mustCompile(t.Definition).RefuseWidening(was.Name, g.Slice, next.Granted(g.Table)); err != nil {
			return &Result{Err: err}
		}
	}
	return nil
}
