package schema

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// maxPlaces bounds the cells of a stored row, which has one for each column that its table has ever had, and one for each change that added none.
const maxPlaces = 2 * MaxColumns

// evolution is a table's first definition with all changes to it. Its revisions share it.
type evolution struct {
	first     Definition
	changes   []Change
	places    []place
	revisions sync.Map // base.Revision to *Table, for those that have been needed
}

// place is one cell of a stored row.
type place struct {
	Column
	added, dropped base.Revision // dropped is zero while the column exists
}

func (p *place) shownAt(r base.Revision) bool {
	return p.added <= r && (p.dropped == 0 || r < p.dropped)
}

// Check refuses a change that no table could take, and returns it with every decimal's scale set.
func (c Change) Check() (Change, error) {
	if len(c.Add)+len(c.Drop) == 0 {
		return c, badRequest(`name a column in "add_columns" or "drop_columns"`)
	}
	if n := max(len(c.Add), len(c.Drop)); n >= MaxColumns {
		return c, badRequest("a table has at most %d columns, so it cannot gain or lose %d", MaxColumns, n)
	}
	added := &Table{def: Definition{Columns: c.Add}.clone(), byName: map[string]int{}}
	for i := range added.def.Columns {
		added.def.Columns[i].Nullable = true
		if err := added.addColumn(&added.def.Columns[i]); err != nil {
			return c, err
		}
	}
	return Change{Add: added.def.Columns, Drop: c.Drop}, nil
}

// Alter returns the table as some changes leave it, which have passed [Change.Check].
func (t *Table) Alter(changes ...Change) (*Table, error) {
	if len(changes) == 0 {
		return t, nil
	}
	l := &evolution{first: t.First(), changes: slices.Concat(t.History(), changes)}
	live := map[string]int{}
	for i, c := range l.first.Columns {
		live[c.Name], l.places = i, append(l.places, place{Column: c})
	}
	for i, c := range l.changes {
		if err := l.apply(c, base.Revision(i+1), live); err != nil {
			return nil, err
		}
	}
	return l.compile(base.Revision(len(l.changes)))
}

// apply makes the change that leads to a revision. live has the places of the columns that exist.
func (l *evolution) apply(c Change, r base.Revision, live map[string]int) error {
	for _, name := range c.Drop {
		i, exists := live[name]
		switch {
		case !exists:
			return badRequest("cannot drop unknown column %s in table %q", Excerpt(name), l.first.Name)
		case slices.Contains(l.first.PrimaryKey, name):
			return badRequest("cannot drop column %q, which is in the primary key", name)
		}
		l.places[i].dropped = r
		delete(live, name)
	}
	for _, column := range c.Add {
		if _, exists := live[column.Name]; exists {
			return base.Errorf(base.AlreadyExists, "table %q already has a column %q", l.first.Name, column.Name)
		}
		live[column.Name], l.places = len(l.places), append(l.places, place{Column: column, added: r})
	}
	if len(c.Add) == 0 { // every change lengthens the stored row: see [Table.FromStored]
		l.places = append(l.places, place{Column{Type: Bool, Nullable: true}, r, r})
	}
	if len(l.places) > maxPlaces {
		return badRequest("table %q may have %d columns and changes in all its life: load its rows again with 'load --replace', which begins that count afresh", l.first.Name, maxPlaces)
	}
	return nil
}

func (l *evolution) compile(r base.Revision) (*Table, error) {
	shown, all := l.first, &Table{def: l.first}
	shown.Columns, all.def.Columns = nil, nil
	for i := 0; i < len(l.places) && l.places[i].added <= r; i++ {
		p := &l.places[i]
		all.def.Columns = append(all.def.Columns, p.Column)
		all.columns = append(all.columns, newColumn(p.Column))
		if p.shownAt(r) {
			shown.Columns = append(shown.Columns, p.Column)
		}
	}
	for _, name := range l.first.PrimaryKey {
		all.key = append(all.key, slices.IndexFunc(l.first.Columns, func(c Column) bool { return c.Name == name }))
	}
	t, err := Compile(shown)
	if err != nil {
		return nil, err
	}
	t.evolution, t.revision, t.stored = l, r, all
	for i := range all.columns {
		if l.places[i].shownAt(r) {
			t.places = append(t.places, i)
		} else {
			t.fillerBytes += len(all.columns[i].appendFiller(nil))
		}
	}
	return t, nil
}

// Revision returns how many changes the table has had.
func (t *Table) Revision() base.Revision { return t.revision }

// First returns the definition that the table was created with.
func (t *Table) First() Definition {
	if t.evolution == nil {
		return t.Definition()
	}
	return t.evolution.first.clone()
}

// History returns the changes that lead from [Table.First] to the table. The caller must not alter them.
func (t *Table) History() []Change {
	if t.evolution == nil {
		return nil
	}
	return slices.Clip(t.evolution.changes[:t.revision])
}

// At returns the table as it was at its own revision or an earlier one.
func (t *Table) At(r base.Revision) *Table {
	if r == t.revision {
		return t
	}
	return t.earlier(r)
}

func (t *Table) earlier(r base.Revision) *Table {
	if r > t.revision {
		panic(fmt.Sprintf("table %q is known up to revision %d, not %d", t.def.Name, t.revision, r))
	}
	known, ok := t.evolution.revisions.Load(r)
	if !ok {
		made, _ := t.evolution.compile(r) // it was checked when it was the last
		known, _ = t.evolution.revisions.LoadOrStore(r, made)
	}
	return known.(*Table)
}

// LastDrop returns the latest revision, up to r, that dropped a column, or zero.
func (t *Table) LastDrop(r base.Revision) base.Revision {
	for r > 0 && len(t.evolution.changes[r-1].Drop) == 0 {
		r--
	}
	return r
}

// IsSameIn reports whether a selection of another revision, which may be nil, shows and tests the very same columns.
func (s *Selection) IsSameIn(other *Selection) bool {
	places := func(s *Selection) (used []int) {
		for i, shown := range s.shown {
			if shown || slices.ContainsFunc(s.tests, func(t test) bool { return t.column == i }) {
				used = append(used, s.source.Place(i))
			}
		}
		return used
	}
	return other != nil && s.table.Width() == other.table.Width() && slices.Equal(places(s), places(other))
}
