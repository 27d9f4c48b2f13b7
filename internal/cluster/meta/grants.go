package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A partner's grant is on one table: the one that has the name when the key is made, or else the next to take it.
// The grant ends when that table is deleted. A writer's list only confines it to some names, and stays.

// Grant lets a partner export a slice of a table. The table must exist when the key is made, so that the slice can be checked.
type Grant struct {
	Table   string
	Slice   schema.Slice
	Dropped []DroppedColumn `msg:",omitempty"`
}

// MayUse reports whether a key's tables or grants include a name. A key of any role but a partner's has all tables if it lists none.
func (k *Key) MayUse(table string) bool {
	return len(k.Tables) == 0 && k.Role != Partner || slices.Contains(k.Tables, table) || k.grantOn(table) != nil
}

func (k *Key) grantOn(table string) *Grant {
	return find(k.Grants, func(g Grant) bool { return g.Table == table })
}

// Granted returns the slice to which a key is confined, of a table that it may use.
func (k *Key) Granted(table string) schema.Slice {
	if g := k.grantOn(table); g != nil {
		return g.Slice
	}
	return schema.Slice{}
}

// Sees returns the definition of a table that a key may use, without the columns that are hidden from it.
func (k *Key) Sees(def schema.Definition) schema.Definition {
	if shown := k.Granted(def.Name).Columns; len(shown) > 0 {
		def.Columns = slices.DeleteFunc(slices.Clone(def.Columns), func(c schema.Column) bool { return !slices.Contains(shown, c.Name) })
	}
	return def
}

// vetGrants refuses a new key unless each of its grants fits its table. A table that replaces that one has the same definition.
func (m *Machine) vetGrants(k *Key) *Result {
	for _, g := range k.Grants {
		if _, refusal := m.tableIDs(g.Table); refusal != nil {
			return refusal
		}
		if _, err := mustCompile(m.table(g.Table).Definition).Select(g.Slice); err != nil {
			return new(failure(base.BadRequest, "the grant on %q: %v", g.Table, err))
		}
	}
	return nil
}

// endGrants ends the partners' grants on the names that match.
func (m *Machine) endGrants(match func(table string) bool) {
	ending := func(g Grant) bool { return match(g.Table) }
	for i := range m.Catalog.Keys {
		if k := &m.Catalog.Keys[i]; k.Role == Partner && (slices.ContainsFunc(k.Tables, match) || slices.ContainsFunc(k.Grants, ending)) {
			k.Tables, k.Grants = slices.DeleteFunc(slices.Clone(k.Tables), match), slices.DeleteFunc(slices.Clone(k.Grants), ending)
			m.changed()
			m.noteRevocation()
		}
	}
}

// endOrphanedGrants ends the grants that earlier formats kept when their tables were deleted.
// Nothing tells those from grants on tables that are yet to come, unless no table was ever deleted.
func (m *Machine) endOrphanedGrants() {
	if int(m.Catalog.LastTable) > len(m.Catalog.Tables) {
		m.endGrants(func(table string) bool { return m.table(table) == nil })
	}
}

// lacksGrant reports whether a key may not export a table. The node that took the request may have checked a grant that has ended since.
func (m *Machine) lacksGrant(k *Key, table string) bool {
	return m.Format >= 4 && k != nil && !k.MayUse(table)
}
