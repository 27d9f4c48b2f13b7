package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// SeenTable is a table with only the columns that some key may see.
type SeenTable struct {
	ID         base.TableID
	Definition schema.Definition
}

// SeenInSnapshot returns a table as a key would export it from the live snapshot that a name means, if it may and that has the table.
func (v *View) SeenInSnapshot(k *Key, table, snapshot string) (_ SeenTable, ok bool) {
	now := v.Table(table)
	if now == nil || !k.MayUse(table) || k.Role != Admin && k.Role != Partner {
		return SeenTable{}, false
	}
	for _, s := range slices.Backward(v.Snapshots) {
		if !(&Export{Snapshot: s.Name}).isOfSnapshot(snapshot) || IsRound(s.Name) && k.Role != Admin {
			continue
		}
		for _, id := range s.Tables {
			if then := v.SchemaAt(s.TS, id); then != nil && then.Definition().Name == table {
				return SeenTable{id, k.sawAt(s.TS, then.Definition(), now.Schema.Definition())}, true
			}
		}
	}
	return SeenTable{}, false
}

// sawAt is [Key.Sees] for an earlier instant. A column that a grant lists is described as it is now, since its name may then have been a hidden column's.
func (k *Key) sawAt(ts base.Timestamp, then, now schema.Definition) schema.Definition {
	g := k.grantOn(now.Name)
	if g == nil || len(g.Slice.Columns) == 0 {
		return then
	}
	dropped := func(c schema.Column) bool {
		return slices.ContainsFunc(g.Dropped, func(d DroppedColumn) bool { return d.Name == c.Name && d.isShownAt(ts) })
	}
	seen := k.Sees(now)
	seen.Columns = slices.DeleteFunc(slices.Clone(seen.Columns), dropped)
	for _, c := range then.Columns {
		if dropped(c) {
			seen.Columns = append(seen.Columns, c)
		}
	}
	return seen
}
