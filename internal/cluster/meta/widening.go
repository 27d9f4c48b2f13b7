package meta

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A change replaces a key's lists, so a limit that it fails to repeat would be gone. It may therefore show more of a table that the key
// has only if it says so. That is judged as the change is applied, so no other change can come between the check and its effect.
// A table that the key lacks, or a looser limit, may have been taken from it since its lists were read, so that needs the same word, or the key's present tag.

// WideningSince is the first format in which a change needs [KeyChange.Widen].
const WideningSince base.Version = 6

// staleListsSince is the first format in which whatever else comes with a list may need it too.
const staleListsSince base.Version = 7

// vetListing refuses a change whose lists may be from an outdated listing, if it would give the key more than it has.
func (m *Machine) vetListing(c *KeyChange, o *Origin, was, next *Key) *Result {
	hasOneListing := was.Revision == 0 && m.history(subject("key", was.Name)).Freed == 0
	if m.Format < staleListsSince || c.Tables == nil && c.Grants == nil || c.Widen || o.IfMatch != nil || hasOneListing {
		return nil
	}
	if gain := next.gainOver(was); gain != "" {
		return new(failure(base.BadRequest, `this would give key %q %s, which may have been taken from it since you listed it: `+
			`send the etag of that listing in If-Match, or "widen": true if you mean it in any case`, was.Name, gain))
	}
	return nil
}

// gainOver names a table or a looser limit that a key did not have before a change, or returns "".
func (k *Key) gainOver(was *Key) string {
	tables := slices.Clone(k.Tables)
	for _, g := range k.Grants {
		tables = append(tables, g.Table)
	}
	switch i := slices.IndexFunc(tables, func(table string) bool { return !was.MayUse(table) }); {
	case i >= 0:
		return fmt.Sprintf("the table %q", tables[i])
	case !was.ExpiresAt.IsZero() && !k.expiresBy(was.ExpiresAt):
		return "a later expiry"
	case was.MaxExports > 0 && (k.MaxExports == 0 || k.MaxExports > was.MaxExports):
		return "more exports"
	case k.LongestLease() > was.LongestLease():
		return "longer leases"
	}
	return ""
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
