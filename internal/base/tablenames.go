package base

// DeletedTable returns what takes the place of a deleted table's name in a reader's or writer's key. No table can have it for a name.
// It keeps the key's list from becoming empty, which every release takes to mean all tables.
func DeletedTable(name string) string { return name + " (deleted)" }

// MarkDeleted returns a copy of a key's list of tables, with [DeletedTable] in the place of those that are gone.
func MarkDeleted(names []string, gone func(table string) bool) (marked []string) {
	for _, name := range names {
		if gone(name) {
			name = DeletedTable(name)
		}
		marked = append(marked, name)
	}
	return marked
}
