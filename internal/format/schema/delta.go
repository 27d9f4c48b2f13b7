package schema

// FormatDelta is the inverse of [Table.ParseDelta] for the column at a place. It fails if the table has dropped that.
func (t *Table) FormatDelta(place int, d Number) (column, amount string, ok bool) {
	if !t.shows(place) {
		return "", "", false
	}
	all := t.Places()
	return all.def.Columns[place].Name, string(appendDecimal(nil, d, all.columns[place].scale)), true
}
