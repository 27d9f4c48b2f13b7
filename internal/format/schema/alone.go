package schema

// Alone returns a table of one column and no key, for code that handles that column's values apart from their rows.
// The column comes from a compiled table's definition.
func Alone(c Column) *Table {
	return &Table{def: Definition{Columns: []Column{c}}, columns: []column{newColumn(c)}}
}
