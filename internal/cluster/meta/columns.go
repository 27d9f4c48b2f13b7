package meta

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// AlterTable changes a table's columns. The change has passed [schema.Change.Check].
type AlterTable struct {
	Name   string
	Change schema.Change
}

// ColumnHistory says when a name was last added to a table's columns, or dropped. It outlasts a load that replaces the table.
type ColumnHistory struct {
	At      base.Time
	Ceiling base.Timestamp // see [Evolution]
	Dropped base.Timestamp // the ceiling at its last drop, or at the restore that told of it
	// Timeline has the last drop, and the earlier ones that a pin needs.
	Timeline []DropSince `msg:",omitempty" since:"5"`
}

const columnSpace = historySpace + "column "

func columnKey(table, column string) string {
	return fmt.Sprintf("%s%q %q", columnSpace, table, column)
}

func (m *Machine) columnHistory(table, column string) (h ColumnHistory) {
	m.load(columnKey(table, column), &h)
	return h
}

func (m *Machine) setColumnHistory(table, column string, h ColumnHistory) {
	m.store.Set(columnKey(table, column), statemachine.Encode(nil, &h))
}

func namesIn(c schema.Change) []string {
	names := slices.Clone(c.Drop)
	for _, column := range c.Add {
		names = append(names, column.Name)
	}
	return names
}

func (m *Machine) alterTable(c *AlterTable, o *Origin) Result {
	if _, refusal := m.tableIDs(c.Name); refusal != nil {
		return *refusal
	}
	t := m.table(c.Name)
	next, err := t.altered(m.Catalog.Ceiling, c.Change)
	switch {
	case err != nil && t.stillShows(c.Change): // a repeat, which may be waiting for the change to be complete
		return Result{}
	case err != nil:
		return Result{Err: base.AsError(err)}
	}
	if refusal := m.obstacleToChange(t, c.Change, o); refusal != nil {
		return Result{Err: refusal}
	}
	m.dropFromGrants(c.Name, c.Change.Drop)
	for _, name := range namesIn(c.Change) {
		h := m.columnHistory(c.Name, name)
		h.At, h.Ceiling = m.Now, m.Catalog.Ceiling
		if slices.Contains(c.Change.Drop, name) {
			m.noteDrop(&h, DropID(h.Ceiling))
		}
		m.setColumnHistory(c.Name, name, h)
	}
	for i := range m.Catalog.Loads {
		if l := &m.Catalog.Loads[i]; l.Table.Definition.Name == c.Name && reflect.DeepEqual(m.published(l).Definition, t.Definition) {
			l.Missed = append(slices.Clip(l.Missed), c.Change)
		}
	}
	*t = next
	m.changed()
	m.revokeIn(t.ID, subject("table", c.Name)) // so no transaction that was read by the old columns gets a timestamp from now on
	return Result{Created: true}
}

// altered returns the table as some changes, made under a ceiling, would leave it.
func (t *Table) altered(ceiling base.Timestamp, changes ...schema.Change) (Table, error) {
	next := *t
	if len(changes) == 0 {
		return next, nil
	}
	compiled, err := t.Schema().Alter(changes...)
	if err != nil {
		return next, err
	}
	var l Evolution
	set(&l, t.Evolution)
	next.Definition = compiled.Definition()
	next.Evolution = &Evolution{t.First(), compiled.History(), slices.Concat(l.Ceilings, slices.Repeat([]base.Timestamp{ceiling}, len(changes)))}
	return next, nil
}

// stillShows reports whether a change is the last that the table has had to any of its columns.
func (t *Table) stillShows(c schema.Change) bool {
	names := index(namesIn(c), func(name *string) string { return *name })
	for _, made := range slices.Backward(t.Schema().History()) {
		if slices.ContainsFunc(namesIn(made), func(name string) bool { return names[name] != nil }) {
			return sameEncoding(&made, &c)
		}
	}
	return false
}

func sameEncoding(a, b statemachine.Reply) bool {
	return bytes.Equal(statemachine.Encode(nil, a), statemachine.Encode(nil, b))
}

// published returns a load's table as it would take its name now.
func (m *Machine) published(l *HiddenTable) Table {
	t, _ := l.Table.altered(m.Catalog.Ceiling, l.Missed...) // a table of the same definition has taken them
	return t
}

func (m *Machine) obstacleToChange(t *Table, c schema.Change, o *Origin) *base.Error {
	table := t.Definition.Name
	for _, name := range namesIn(c) {
		if o.IfMatch == nil && max(t.Succeeded, m.columnHistory(table, name).At) > max(o.Sent, 0) {
			return tooLate(fmt.Sprintf("column %q of table %q was added or dropped after this request was sent", name, table))
		}
	}
	for i := range m.Catalog.Keys {
		k := &m.Catalog.Keys[i]
		if used := find(k.Granted(table).Where, func(w schema.Condition) bool { return slices.Contains(c.Drop, w.Column) }); used != nil {
			return base.Errorf(base.InUse, `column %q is in the "where" of key %q: change that grant first`, used.Column, k.Name)
		}
	}
	return nil
}
