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

func (c DroppedColumn) isShownAt(ts base.Timestamp) bool { return c.From <= ts && ts < c.Until }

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

// keepingDropped returns a key's new grants. Each keeps those of its dropped columns that it names, and gains none.
func (m *Machine) keepingDropped(k *Key, grants []Grant) []Grant {
	grants = slices.Clone(grants)
	for i, g := range grants {
		var was Grant
		set(&was, k.grantOn(g.Table))
		if m.Format >= DroppedGrantsSince {
			grants[i].Dropped = nil
			for _, c := range was.Dropped {
				if len(g.Slice.Columns) > 0 && slices.ContainsFunc(g.Dropped, func(named DroppedColumn) bool { return named.Name == c.Name }) {
					grants[i].Dropped = append(grants[i].Dropped, c)
				}
			}
		} else if was.Table != "" && sameEncoding(&was.Slice, &g.Slice) {
			grants[i].Dropped = was.Dropped
		}
	}
	return grants
}

// DroppedNames returns the names of a grant's dropped columns, in order and without repeats.
func (g *Grant) DroppedNames() (names []string) {
	for _, c := range g.Dropped {
		names = append(names, c.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// InForce returns a key without the dropped columns that no instant has any more.
func (c *Catalog) InForce(k Key) Key {
	k.Grants = slices.Clone(k.Grants)
	for i, g := range k.Grants {
		k.Grants[i].Dropped = slices.DeleteFunc(slices.Clone(g.Dropped), func(d DroppedColumn) bool {
			return !slices.ContainsFunc(c.Pins, func(p Pin) bool { return d.isShownAt(p.TS) })
		})
	}
	return k
}

// lacksDroppedOf reports whether a key no longer has all the columns of a table that it had at earlier instants.
func (m *Machine) lacksDroppedOf(k, was *Key, table string) bool {
	switch g := k.grantOn(table); {
	case g == nil || len(g.Slice.Columns) == 0:
		return false
	case len(was.Granted(table).Columns) == 0:
		return m.Format >= DroppedGrantsSince
	default:
		return len(g.Dropped) < len(was.grantOn(table).Dropped)
	}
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
		if c.isShownAt(ts) {
			columns = append(columns, c.Name)
		}
	}
	return schema.Slice{Columns: columns, Where: g.Slice.Where}, nil
}
