package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A grant means the columns that had its names when it was made. At an earlier instant, a name may be another column's, or none's.

// DroppedColumn is one that a grant listed. The grant still shows it at the instants from From up to Until.
type DroppedColumn struct {
	Name        string
	From, Until base.Timestamp
}

// dropFromGrants goes before the drop of some columns.
func (m *Machine) dropFromGrants(table string, names []string) {
	dropped := func(name string) bool { return slices.Contains(names, name) }
	for i := range m.Catalog.Keys {
		k := &m.Catalog.Keys[i]
		if !slices.ContainsFunc(k.Granted(table).Columns, dropped) {
			continue
		}
		k.Grants, k.Revision = slices.Clone(k.Grants), k.Revision+1
		g := k.grantOn(table)
		for _, name := range g.Slice.Columns {
			if dropped(name) {
				g.Dropped = append(slices.Clip(g.Dropped), DroppedColumn{name, m.columnHistory(table, name).Ceiling, m.Catalog.Ceiling})
			}
		}
		g.Slice.Columns = slices.DeleteFunc(slices.Clone(g.Slice.Columns), dropped)
	}
}

// keepingDropped returns a key's new grants. One that is the same as before keeps its dropped columns.
func (k *Key) keepingDropped(grants []Grant) []Grant {
	grants = slices.Clone(grants)
	for i := range grants {
		if was := k.grantOn(grants[i].Table); was != nil && sameEncoding(&was.Slice, &grants[i].Slice) {
			grants[i].Dropped = was.Dropped
		}
	}
	return grants
}

// lacksDroppedOf reports whether a key no longer has the dropped columns of a grant that it had.
func (k *Key) lacksDroppedOf(was Grant) bool {
	g := k.grantOn(was.Table)
	return g != nil && len(g.Slice.Columns) > 0 && len(g.Dropped) < len(was.Dropped)
}

// grantedAt is [Key.Granted] for a table as it is at an instant.
func (m *Machine) grantedAt(k *Key, table string, ts base.Timestamp) (schema.Slice, error) {
	g := k.grantOn(table)
	if g == nil {
		return schema.Slice{}, nil
	}
	later := func(name string) bool { return ts != present && m.columnHistory(table, name).Ceiling > ts }
	if slices.ContainsFunc(g.Slice.Where, func(w schema.Condition) bool { return later(w.Column) }) {
		return g.Slice, base.Errorf(base.Forbidden, "the grant of key %q does not cover table %q as it was at that instant", k.Name, table)
	}
	columns := slices.DeleteFunc(slices.Clone(g.Slice.Columns), later)
	for _, c := range g.Dropped {
		if c.From <= ts && ts < c.Until {
			columns = append(columns, c.Name)
		}
	}
	return schema.Slice{Columns: columns, Where: g.Slice.Where}, nil
}
