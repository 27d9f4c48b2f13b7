package meta

import "github.com/quarrytide/tidemark/internal/base"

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
		if err := mustCompile(t.Definition).RefuseWidening(was.Name, g.Slice, next.Granted(g.Table)); err != nil {
			return &Result{Err: err}
		}
	}
	return nil
}
