package postgres

// This file decides what must become of a table's columns. It does no I/O.

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

// layout says where PostgreSQL has a table's columns.
type layout struct {
	relation string // as SQL
	def      schema.Definition
	// names has the SQL for each column, by Tidemark's name. One that it lacks is read as null.
	names map[string]string
}

// list returns the SQL for some columns, each put into a format.
func (l layout) list(columns []schema.Column, format, separator string) string {
	items := make([]string, len(columns))
	for i, c := range columns {
		items[i] = fmt.Sprintf(format, l.names[c.Name])
	}
	return strings.Join(items, separator)
}

func (l layout) keyColumns() (key []schema.Column) {
	for _, name := range l.def.PrimaryKey {
		key = append(key, l.def.Columns[indexOf(l.def.Columns, name)])
	}
	return key
}

func indexOf(columns []schema.Column, name string) int {
	return slices.IndexFunc(columns, func(c schema.Column) bool { return c.Name == name })
}

// found is a table as PostgreSQL's catalog has it.
type found struct {
	oid        uint32
	columns    map[string]foundColumn // by their SQL
	primaryKey string                 // the constraint's SQL, if there is one
	// reacts says that deleting or inserting a row may change other data, through a foreign key, a trigger or a rule. So a row that stays must not be replaced.
	reacts bool
	// hasHeirs says that other tables inherit from it, so that its statements reach their rows.
	hasHeirs bool
	// last is what a sync last put there, and lastLayout where. It is nil if no sync has.
	last       *contents
	lastLayout layout
}

type foundColumn struct {
	typ      schema.Type // empty if Tidemark has none like it
	typeName string
	computed bool // from the row's other columns
}

// plan says how a table gets an export's columns.
type plan struct {
	layout
	want  mirror.Table
	found *found // nil if the table is to be created

	drop           []string // SQL
	add            []schema.Column
	loosen, harden []schema.Column // lose and gain NOT NULL
	// own has the SQL for the partner's columns, whose values no export can give back.
	own []string
	// rekeys says that the rows which are there have another key, and so cannot be compared.
	rekeys bool
}

func (p *plan) addsKey() bool {
	return p.found == nil || p.rekeys || p.found.last == nil && p.found.primaryKey == ""
}

// reshapes reports whether the table needs a statement that keeps readers out.
func (p *plan) reshapes() bool {
	return p.addsKey() || len(p.drop)+len(p.add)+len(p.loosen)+len(p.harden) > 0
}

// recordsWanted reports whether the last sync left the same description there.
func (p *plan) recordsWanted() bool {
	return p.found != nil && p.found.last != nil && reflect.DeepEqual(p.found.last.Table, p.want)
}

// wasGivenWanted reports whether the last sync put the same slice there, and left the means to prove that it still is. The caller compares their instants.
func (p *plan) wasGivenWanted() bool {
	return p.recordsWanted() && p.want.SliceID != "" && p.found.last.Hashes != ""
}

// kept returns the layout without the columns that are yet to be added.
func (p *plan) kept() layout {
	l := layout{p.relation, p.def, map[string]string{}}
	for _, c := range p.def.Columns {
		if indexOf(p.add, c.Name) < 0 {
			l.names[c.Name] = p.names[c.Name]
		}
	}
	return l
}

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %s", mirror.ErrUnfit, fmt.Sprintf(format, args...))
}

// survivors returns the names of the columns that two definitions share. A column is only ever added at the end,
// so one that has come out of order, or has another type, has been dropped, and its name given to a new one.
func survivors(was, now schema.Definition) map[string]bool {
	same, previous := map[string]bool{}, -1
	for _, c := range now.Columns {
		i := indexOf(was.Columns, c.Name)
		if i < 0 || pgcopy.TypeName(was.Columns[i]) != pgcopy.TypeName(c) {
			continue
		} else if i < previous && !slices.Contains(now.PrimaryKey, c.Name) {
			previous = len(was.Columns)
			continue
		}
		same[c.Name], previous = true, max(previous, i)
	}
	return same
}

// fit fills in the changes to a table that exists.
func (p *plan) fit(adopt bool) error {
	f, ours := p.found, map[string]bool{}
	switch {
	case f.last == nil && !adopt:
		return unfit("no sync has made table %s: rename it, or pass --adopt to replace its rows", p.relation)
	case f.hasHeirs && !adopt:
		return unfit("another table inherits from %s, and would lose the rows that the export lacks: end that, or pass --adopt", p.relation)
	case f.last != nil:
		ours = survivors(f.lastLayout.def, p.def)
		for _, c := range f.lastLayout.def.Columns {
			if name := f.lastLayout.names[c.Name]; !ours[c.Name] && f.columns[name].typeName != "" {
				p.drop = append(p.drop, name)
			}
		}
		p.rekeys = !slices.Equal(f.lastLayout.def.PrimaryKey, p.def.PrimaryKey)
	}
	for _, c := range p.def.Columns {
		name := p.names[c.Name]
		there, exists := f.columns[name]
		switch {
		case !exists || slices.Contains(p.drop, name):
			p.add = append(p.add, c)
			p.rekeys = p.rekeys || slices.Contains(p.def.PrimaryKey, c.Name)
			if !c.Nullable {
				p.harden = append(p.harden, c)
			}
		case !ours[c.Name] && !adopt:
			return unfit("no sync has made column %s of table %s: rename it, or pass --adopt to replace its values", name, p.relation)
		case there.typ != c.Type:
			return unfit("column %s of table %s is %s, and must be %s to hold the values exactly", name, p.relation, there.typeName, pgcopy.TypeName(c))
		case !ours[c.Name] || c.Nullable == f.lastLayout.def.Columns[indexOf(f.lastLayout.def.Columns, c.Name)].Nullable: // the partner's own constraints stay
		case c.Nullable:
			p.loosen = append(p.loosen, c)
		default:
			p.harden = append(p.harden, c)
		}
	}
	return p.findOwn(adopt)
}

func (p *plan) findOwn(adopt bool) error {
	others := maps.Clone(p.found.columns)
	maps.DeleteFunc(others, func(name string, c foundColumn) bool { return c.computed || slices.Contains(p.drop, name) })
	for _, name := range p.names {
		delete(others, name)
	}
	switch own := slices.Sorted(maps.Keys(others)); {
	case !p.rekeys:
		p.own = own
	case own != nil && !adopt:
		return unfit("table %s gets another primary key, so its columns %s would lose their values: pass --adopt to allow that", p.relation, strings.Join(own, ", "))
	}
	return nil
}

// before returns the statements that make room for the rows. None of them rewrites the table.
func (p *plan) before() (statements []string) {
	if p.found == nil {
		var columns []string
		for _, c := range p.def.Columns {
			column := p.names[c.Name] + " " + pgcopy.TypeName(c)
			if !c.Nullable {
				column += " NOT NULL"
			}
			columns = append(columns, column)
		}
		return []string{fmt.Sprintf("CREATE TABLE %s (%s)", p.relation, strings.Join(columns, ", "))}
	}
	if p.rekeys && p.found.primaryKey != "" {
		statements = append(statements, p.alter("DROP CONSTRAINT %s", p.found.primaryKey))
	}
	for _, name := range p.drop {
		statements = append(statements, p.alter("DROP COLUMN %s", name))
	}
	for _, c := range p.add {
		statements = append(statements, p.alter("ADD COLUMN %s %s", p.names[c.Name], pgcopy.TypeName(c)))
	}
	if len(p.loosen) > 0 {
		statements = append(statements, p.alter("%s", p.list(p.loosen, "ALTER COLUMN %s DROP NOT NULL", ", ")))
	}
	return statements
}

// after returns the statements that need the rows to be there.
func (p *plan) after() (statements []string) {
	if len(p.harden) > 0 {
		statements = append(statements, p.alter("%s", p.list(p.harden, "ALTER COLUMN %s SET NOT NULL", ", ")))
	}
	if p.addsKey() {
		statements = append(statements, p.alter("ADD PRIMARY KEY (%s)", p.list(p.keyColumns(), "%s", ", ")))
	}
	return statements
}

func (p *plan) alter(format string, args ...any) string {
	return "ALTER TABLE " + p.relation + " " + fmt.Sprintf(format, args...)
}
