package schema

import (
	"bytes"
	"slices"
)

// OpColumn is the first column of a table of changes. It holds [Upsert] or [Delete].
const OpColumn = "_op"

// What a change does.
const (
	Upsert = "upsert"
	Delete = "delete"
)

var (
	opColumn               = Column{Name: OpColumn, Type: String}
	upsertCell, deleteCell = appendStringValue(nil, []byte(Upsert)), appendStringValue(nil, []byte(Delete))
)

// uncounted returns the columns, and the bytes of a row, that the limits leave out. So a table that is at those limits has changes too.
func (d Definition) uncounted() (columns, bytes int) {
	if len(d.Columns) == 0 || d.Columns[0] != opColumn {
		return 0, 0
	}
	return 1, len(`"` + OpColumn + `":"` + Upsert + `",`)
}

// Changes returns the table that changes to t's rows make. It has [OpColumn], and then t's columns, which are nullable outside the key.
func (t *Table) Changes() (*Table, error) {
	if _, taken := t.byName[OpColumn]; taken {
		return nil, badRequest("changes begin with a column %q, and table %q has one of its own: name the columns that you want, without that one", OpColumn, t.def.Name)
	}
	def := Definition{Name: t.def.Name, PrimaryKey: t.def.PrimaryKey, Columns: []Column{opColumn}}
	for i, c := range t.def.Columns {
		c.Nullable = !t.columns[i].inKey
		def.Columns = append(def.Columns, c)
	}
	return Compile(def)
}

// AppendChange appends the row of [Table.Changes] that turns one of t's rows into another with the same key.
// Either is nil if there is no such row. It appends nothing if they are equal.
func (t *Table) AppendChange(dst []byte, was, now Row) Row {
	if bytes.Equal(was, now) {
		return dst
	}
	op, row := upsertCell, now
	if now == nil {
		op, row = deleteCell, was
	}
	dst = append(dst, op...)
	for i := range t.columns {
		c := &t.columns[i]
		rest := c.skip(row)
		switch cell := row[:len(row)-len(rest)]; {
		case c.inKey, now != nil && c.nullable:
			dst = append(dst, cell...)
		case now != nil:
			dst = append(append(dst, cellPresent), cell...)
		default:
			dst = append(dst, cellNull)
		}
		row = rest
	}
	return dst
}

// Changes returns the same selection, but with the table of its rows' changes for its [Selection.Table].
func (s *Selection) Changes() (_ *Selection, err error) {
	changed := *s
	if changed.changes, err = s.table.Changes(); err != nil {
		return nil, err
	}
	return &changed, nil
}

// AppendChange is [Table.AppendChange] for two rows of the source, of which only the selected columns count.
func (s *Filter) AppendChange(dst []byte, was, now Row) Row {
	start := len(dst)
	if was != nil {
		dst = append(dst, s.Project(was)...) // since the next projection takes its memory
		was = dst[start:]
	}
	if now != nil {
		now = s.Project(now)
	}
	return slices.Delete(s.table.AppendChange(dst, was, now), start, start+len(was))
}
