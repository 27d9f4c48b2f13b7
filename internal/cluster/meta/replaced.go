package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A table that a load has replaced is closed as a deleted one is, but its ranges stay while either of two things needs them:
//   - A pin. Exports and snapshots of the old rows run on.
//   - The outcomes of its transactions. A transaction that may be a repeat asks for its own there, before it writes to the new table.

// Predecessor is a table whose rows were replaced.
type Predecessor struct {
	ID    base.TableID
	Until base.Time // see [Table]
}

func (m *Machine) replaceTable(old *Table, next Table) {
	next.Succeeded, old.Until = old.Succeeded, m.Now.Add(base.OutcomeLifetime)
	m.Catalog.Closing = append(m.Catalog.Closing, *old)
	*old = next
}

// forgetPredecessors goes with the deletion of a table. The next one of its name has nothing to do with them.
func (m *Machine) forgetPredecessors(name string) {
	for i := range m.Catalog.Closing {
		if t := &m.Catalog.Closing[i]; t.Definition.Name == name {
			t.Until = 0
		}
	}
}

// IsPinned reports whether a snapshot or an export holds an instant of a table.
func (c *Catalog) IsPinned(table base.TableID) bool {
	return slices.ContainsFunc(c.Pins, func(p Pin) bool { return c.Pinned(p.TS, table) != nil })
}

// holdsName reports whether a pin has the table of a name, or one that it has replaced.
func (c *Catalog) holdsName(name string) bool {
	return slices.ContainsFunc(c.Stored(), func(t Table) bool { return t.Definition.Name == name && c.IsPinned(t.ID) })
}

// Needs reports whether a table that is closing must keep its ranges, even if they hold no decision. Once it is false, it stays so.
func (m *Machine) Needs(closing Table) bool {
	return m.Now < closing.Until || m.Catalog.IsPinned(closing.ID) || m.Catalog.MayBeRead(closing.ID)
}

// pinnedTable returns a table that is pinned, and so cannot have been deleted.
func (c *Catalog) pinnedTable(id base.TableID) *Table {
	if t := find(c.Tables, hasID(id)); t != nil {
		return t
	}
	return find(c.Closing, hasID(id))
}

func (m *Machine) pinnedTable(id base.TableID) *Table { return m.Catalog.pinnedTable(id) }

// tableIn returns the table that had a name when a snapshot was taken, if the snapshot has it.
func (m *Machine) tableIn(s *Snapshot, name string) *base.TableID {
	return find(s.Tables, func(id base.TableID) bool { return m.pinnedTable(id).Definition.Name == name })
}
