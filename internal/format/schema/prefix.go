package schema

import "net/url"

// ParsePrefixQuery is [Table.ParseKeyQuery] for the first columns of the key, or for none. It returns what the keys with those values begin with.
func (t *Table) ParsePrefixQuery(query url.Values) (prefix []byte, _ error) {
	b, err := t.keyCellsIn(query)
	if err != nil {
		return nil, err
	}
	for _, i := range t.key[:len(query)] {
		if len(b.cell(i)) == 0 {
			return nil, badRequest("key column %q is missing: give the key's first columns, with none left out", t.columns[i].name)
		}
		prefix = t.columns[i].appendKeyPart(prefix, b.cell(i))
	}
	return prefix, nil
}

// PrefixQuery is [Table.KeyQuery] for [Table.ParsePrefixQuery].
func (t *Table) PrefixQuery(jsonObject []byte) (url.Values, error) {
	return t.queryOf(jsonObject, func(*jsonParser) error { return nil })
}

// PrefixJSON is the inverse of [Table.PrefixQuery].
func (t *Table) PrefixJSON(query url.Values) ([]byte, error) {
	prefix, err := t.ParsePrefixQuery(query)
	if err != nil || len(query) == 0 {
		return []byte("{}"), err
	}
	return (&Table{columns: t.columns, key: t.key[:len(query)]}).AppendKeyJSON(nil, prefix)
}

// ScanOptions are the parameters of a scan that are not columns.
var ScanOptions = []string{"_limit", "_order", "_after", "_prefix"}

// InKey reports whether the key has a column of some name.
func (t *Table) InKey(name string) bool {
	i, ok := t.byName[name]
	return ok && t.columns[i].inKey
}
