package meta

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A grant, like each name in a key's list, is on one table: the one that has the name when the key is made, or else the next to take it.
// It ends when that table is deleted.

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

// lateGrant refuses a request that names a table or a column which has gone since it was sent. The name may be another's by now, or later. o may be nil.
func (m *Machine) lateGrant(o *Origin, tables []string, grants []Grant) *Result {
	if m.Format < lateRequestsSince || o == nil {
		return nil
	}
	sent, grants := max(o.Sent, 0), slices.Clone(grants)
	for _, table := range tables {
		grants = append(grants, Grant{Table: table})
	}
	for _, g := range grants {
		if m.history(subject("table", g.Table)).Deleted > sent {
			return &Result{Err: tooLate(fmt.Sprintf("table %q was deleted after this request was sent", g.Table))}
		}
		columns := slices.Clone(g.Slice.Columns)
		for _, w := range g.Slice.Where {
			columns = append(columns, w.Column)
		}
		for _, name := range columns {
			if h := m.columnHistory(g.Table, name); h.Dropped != 0 && h.At > sent {
				return &Result{Err: tooLate(fmt.Sprintf("column %q of table %q was dropped or added again after this request was sent", name, g.Table))}
			}
		}
	}
	return nil
}

// endGrants takes the tables that match from the keys, by the rule of a format. Before format 5, only partners lost any.
func (m *Machine) endGrants(format base.Version, matches func(k *Key, table string) bool) {
	for i := range m.Catalog.Keys {
		k := &m.Catalog.Keys[i]
		match := func(table string) bool { return matches(k, table) }
		ending := func(g Grant) bool { return match(g.Table) }
		switch {
		case !slices.ContainsFunc(k.Tables, match) && !slices.ContainsFunc(k.Grants, ending), k.Role != Partner && format < allGrantsEndSince:
			continue
		case k.Role == Partner:
			k.Tables, k.Grants = slices.DeleteFunc(slices.Clone(k.Tables), match), slices.DeleteFunc(slices.Clone(k.Grants), ending)
		default:
			k.Tables = base.MarkDeleted(k.Tables, match)
		}
		if format >= allGrantsEndSince {
			k.Revision++ // so a change that gives the old tag cannot put the name back
		}
		m.changed()
		m.noteRevocation()
	}
}

// endOrphanedGrants ends the grants that earlier formats kept when their tables were deleted.
// Nothing tells those from grants on tables that are yet to come, unless no table was ever deleted.
func (m *Machine) endOrphanedGrants() {
	if m.hasLostTables() {
		m.endGrants(grantsEndSince, func(_ *Key, table string) bool { return m.table(table) == nil })
	}
}

func (m *Machine) hasLostTables() bool { return int(m.Catalog.LastTable) > len(m.Catalog.Tables) }

// endOutlivedGrants ends the partners' grants whose tables have been deleted since their keys last changed, and which passed to later tables before format 4.
// Until format 5, a reader's or writer's list was meant to pass on, so it keeps the tables that it has now.
func (m *Machine) endOutlivedGrants() {
	m.endGrants(allGrantsEndSince, func(k *Key, table string) bool {
		if m.table(table) == nil { // formats 1 and 2 kept no history, and a rotation hides a key's age
			return m.hasLostTables()
		}
		return k.Role == Partner && m.history(subject("table", table)).Deleted > m.history(subject("key", k.Name)).Created
	})
}

// lacksGrant reports whether a key may not export a table. The node that took the request may have checked a grant that has ended since.
func (m *Machine) lacksGrant(k *Key, table string) bool {
	return m.Format >= grantsEndSince && k != nil && !k.MayUse(table)
}
