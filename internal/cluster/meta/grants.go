package meta

import "slices"

// A partner's grant is on one table: the one that has the name when the key is made, or else the next to take it.
// The grant ends when that table is deleted. A writer's list only confines it to some names, and stays.

// MayUse reports whether a key's tables include a name. A key of any role but a partner's has all tables if it lists none.
func (k *Key) MayUse(table string) bool {
	return len(k.Tables) == 0 && k.Role != Partner || slices.Contains(k.Tables, table)
}

// endGrants ends the partners' grants on the names that match.
func (m *Machine) endGrants(match func(table string) bool) {
	for i := range m.Catalog.Keys {
		if k := &m.Catalog.Keys[i]; k.Role == Partner && slices.ContainsFunc(k.Tables, match) {
			k.Tables = slices.DeleteFunc(slices.Clone(k.Tables), match)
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
