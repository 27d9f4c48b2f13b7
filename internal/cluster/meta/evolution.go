package meta

import (
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// present stands for an instant that is yet to be cut.
const present = ^base.Timestamp(0)

// Evolution is how a table came by its columns. It is replaced, and never changed.
type Evolution struct {
	First   schema.Definition
	Changes []schema.Change
	// Ceilings has the oracle's at each change. An instant lies below one just if it was cut before that change.
	Ceilings []base.Timestamp
}

// First returns the definition that the table was created with.
func (t *Table) First() schema.Definition {
	if t.Evolution == nil {
		return t.Definition
	}
	return t.Evolution.First
}

// Revision returns how many changes the table's columns have had.
func (t *Table) Revision() base.Revision { return t.Evolution.revisionAt(present) }

// revisionAt returns the table's revision when an instant was cut. Every write in the instant was parsed before that.
func (l *Evolution) revisionAt(ts base.Timestamp) base.Revision {
	if l == nil {
		return 0
	}
	return base.Revision(sort.Search(len(l.Ceilings), func(i int) bool { return l.Ceilings[i] > ts }))
}

// Schema compiles the table as it is now.
func (t *Table) Schema() *schema.Table { return t.SchemaAt(present) }

// SchemaAt compiles the table as it is at an instant that has been cut.
func (t *Table) SchemaAt(ts base.Timestamp) *schema.Table {
	if t.Evolution == nil {
		return mustCompile(t.Definition)
	}
	return mustCompile(t.Evolution.First, t.Evolution.Changes[:t.Evolution.revisionAt(ts)]...)
}

// SchemaAt returns a table as it is at an instant, or nil if it has no ranges. The view must show the instant's cut, as it does if it has an export of it.
func (v *View) SchemaAt(ts base.Timestamp, table base.TableID) *schema.Table {
	t := v.byID[table]
	if t == nil {
		return nil
	}
	return t.Schema.At(t.evolution.revisionAt(ts))
}
