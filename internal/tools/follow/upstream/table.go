package upstream

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

const textOID, varcharOID = 25, 1043

// Table is a published table that can be followed.
type Table struct {
	OID uint32
	// Definition has the published columns in PostgreSQL's order.
	Definition schema.Definition
	Shape      Shape
	// Defaulted has the columns that were added with a default.
	Defaulted   []string
	Partitioned bool
	// AlwaysLogged says that PostgreSQL would refuse to make it unlogged, as the publication names it.
	AlwaysLogged bool
	// YieldsToParent says that it is a partition, for which a parent would stand in the stream if that joined the publication.
	YieldsToParent bool
	// CameEmpty has the partitions that are known to have brought no rows and to have their first files, with the transactions that made them.
	CameEmpty map[uint32]uint32

	relation string
	filter   string
	holders  map[uint32]holderRow // the relations that hold its rows
	types    []changes.Type
	// order has an expression for each column of the key, which sorts as the cluster does, and operand what makes a like value of a parameter.
	order, operand []string
}

// Shape has all on which it depends whether a copy of a table and the stream together give its rows. Followers store it.
type Shape struct {
	// Published changes when the table is made again, moves to another schema or enters the publication in another way, and with the unpublished columns that its filter reads.
	Published string
	// OID is the table's, within which the numbers of columns count.
	OID uint32
	Key []string
	// Guard is the constraint or index that keeps the key unique. Between two of them, rows may have shared a key.
	Guard   uint32
	Columns []ColumnShape
	// LastColumn is the highest number that a column has had, or zero if the publication lists its columns.
	LastColumn int
	// Storage has an entry for each relation that holds rows. That changes when it is truncated, rewritten or attached, of which the stream says little or nothing.
	Storage map[uint32]string
	// Toast is its TOAST table, if it has one. ALTER TABLE replaces that whenever it rewrites the rows, as SET UNLOGGED does. TRUNCATE and VACUUM FULL keep it.
	Toast uint32 `json:",omitempty"`
}

// ColumnShape identifies a column, and the versions of the catalog's rows that say how its values are printed.
type ColumnShape struct {
	Name   string
	Number int
	Writer uint32           // the transaction that last altered it
	Labels map[uint32]Label `json:",omitempty"` // of an enum
}

// Label is one of an enum's values.
type Label struct {
	Text   string
	Writer uint32 // shows a renaming that was undone
}

// SameTable reports whether two shapes of one database are of one table, in which the names of the key stand for the same columns.
func (s Shape) SameTable(o Shape) bool {
	number := func(in Shape, name string) int {
		if i := slices.IndexFunc(in.Columns, func(c ColumnShape) bool { return c.Name == name }); i >= 0 {
			return in.Columns[i].Number
		}
		return 0
	}
	return s.OID == o.OID && !slices.ContainsFunc(o.Key, func(name string) bool { return number(s, name) != number(o, name) })
}

// Equal reports whether nothing has changed.
func (s Shape) Equal(o Shape) bool {
	return s.Published == o.Published && s.Guard == o.Guard && slices.Equal(s.Key, o.Key) && s.LastColumn == o.LastColumn &&
		slices.EqualFunc(s.Columns, o.Columns, ColumnShape.Equal) && maps.Equal(s.Storage, o.Storage)
}

// Equal reports whether both are one column, of which nothing has been altered.
func (c ColumnShape) Equal(o ColumnShape) bool {
	return c.Name == o.Name && c.Number == o.Number && c.Writer == o.Writer && maps.Equal(c.Labels, o.Labels)
}

// Compile returns the table as a decoder takes it.
func (t *Table) Compile(history changes.History) *changes.Table {
	compiled, err := changes.NewTable(t.OID, t.Definition, history)
	if err != nil {
		panic(err) // newTable has checked it
	}
	compiled.Types, compiled.Partitions = t.types, slices.Collect(maps.Keys(t.holders))
	return compiled
}

// newTable returns an error that completes a sentence about the table.
func newTable(r relationRow, types map[uint32]typeRow, utf8 bool) (*Table, error) {
	key, guard, err := r.key()
	switch {
	case err != nil:
		return nil, err
	case r.Secured:
		return nil, errors.New("has row security, which would hide rows from this role: give the role BYPASSRLS")
	case r.Partitioned && !r.SeesPartitions:
		return nil, errors.New("is partitioned, and this role may not tell its partitions' rows apart: GRANT SELECT (tableoid) on the table")
	}
	t := &Table{
		OID: r.OID, Definition: schema.Definition{Name: r.Name, PrimaryKey: key}, relation: quoteName(r.Schema, r.Name), filter: r.Filter,
		Partitioned: r.Partitioned, AlwaysLogged: r.Named, YieldsToParent: r.YieldsToParent, CameEmpty: map[uint32]uint32{},
		Shape:   Shape{Published: r.published(), OID: r.OID, Key: key, Guard: guard, LastColumn: r.LastColumn, Storage: map[uint32]string{}, Toast: r.Toast},
		holders: map[uint32]holderRow{}, order: make([]string, len(key)), operand: make([]string, len(key)),
	}
	for _, h := range r.Holders {
		t.Defaulted = append(t.Defaulted, h.Defaulted...)
		if !r.Partitioned || h.OID != r.OID {
			t.Shape.Storage[h.OID], t.holders[h.OID] = h.Storage, h
		}
		if h.Born && h.OID != r.OID {
			t.CameEmpty[h.OID] = h.Maker
		}
	}
	for _, c := range r.Columns {
		// Before PostgreSQL 18 no generated column is sent, though some releases list it as published.
		switch published := slices.Contains(r.Published, c.Name) && (!c.Generated || r.SendsGenerated); {
		case published:
			err = t.addColumn(c, types, utf8)
		case slices.Contains(key, c.Name):
			err = fmt.Errorf("has the key column %s, which is not published: add it to the publication's list of columns", quoteName(c.Name))
		case !r.Listed:
			err = fmt.Errorf("has the generated column %s, which PostgreSQL does not send: publish the table with a list of its other columns, "+
				"or from PostgreSQL 18 on set publish_generated_columns", quoteName(c.Name))
		}
		if err != nil {
			return nil, err
		}
	}
	if _, err = schema.Compile(t.Definition); err != nil {
		return nil, fmt.Errorf("cannot be held (%s): change that, or leave the table out of the publication", err.Error())
	}
	return t, nil
}

func (r *relationRow) published() string { return fmt.Sprint(r.OID, " ", r.Entries) }

// key returns columns that identify a row at every moment, and that each update and delete sends, with what keeps them unique.
func (r *relationRow) key() (key []string, guard uint32, _ error) {
	own := r.Holders[0]
	key, guard = r.Primary, r.PrimaryGuard
	if own.Identity == "i" && (key == nil || r.Deferrable || !containsAll(own.IdentityKey, key)) {
		key, guard = own.IdentityKey, own.IdentityGuard
	} else if r.Deferrable {
		return nil, 0, errors.New("has a deferrable primary key, so two rows may share a key for a while: make it NOT DEFERRABLE, or set REPLICA IDENTITY USING INDEX")
	}
	if len(key) == 0 {
		return nil, 0, errors.New("has no primary key: add one, set REPLICA IDENTITY USING INDEX, or leave the table out of the publication")
	}
	for _, h := range r.Holders {
		switch name := quoteName(h.Schema, h.Name); {
		case !h.Logged:
			return nil, 0, fmt.Errorf("has rows in %s, which is unlogged or foreign, so that its changes are not sent: set it LOGGED, or detach it", name)
		case h.Identity != "f" && !containsAll(h.IdentityKey, key):
			return nil, 0, fmt.Errorf("has a replica identity without its key (%s): run ALTER TABLE %s REPLICA IDENTITY DEFAULT", strings.Join(key, ", "), name)
		}
	}
	return key, guard, nil
}

func containsAll(all, some []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

func (t *Table) addColumn(c columnRow, types map[uint32]typeRow, utf8 bool) error {
	name := quoteName(c.Name)
	if !c.Readable {
		return fmt.Errorf("has the column %s, which this role may not read: GRANT SELECT on the table, and USAGE on its schema", name)
	}
	own, modifier := types[c.Type], c.Modifier
	for own.Base != 0 { // a domain
		own, modifier = types[own.Base], own.Modifier
	}
	inner, steady := own, own.Steady
	for inner.Base != 0 || inner.Element != 0 {
		inner = types[max(inner.Base, inner.Element)]
		steady = steady && inner.Steady
	}
	if !steady {
		return fmt.Errorf("has the column %s of type %s, whose text can change without a word in the stream: "+
			"change its type, or publish the table with a list of its other columns", name, own.Name)
	}
	place := slices.Index(t.Definition.PrimaryKey, c.Name)
	column := pgcopy.ColumnOf(c.Name, pgcopy.OID(own.OID), modifier, place >= 0)
	shape := ColumnShape{Name: c.Name, Number: c.Number, Writer: c.Writer, Labels: inner.Labels}
	t.types = append(t.types, changes.Type{OID: c.Type, Modifier: c.Modifier})
	t.Definition.Columns, t.Shape.Columns = append(t.Definition.Columns, column), append(t.Shape.Columns, shape)
	if place >= 0 {
		isText := own.OID == textOID || own.OID == varcharOID
		t.order[place], t.operand[place] = orderOf(name, column.Type == schema.String, isText, c.Plain, utf8)
	}
	return nil
}

// orderOf leaves a column as it is where it can, so that its index serves.
func orderOf(name string, isString, isText, plain, utf8 bool) (order, operand string) {
	if isString && !isText {
		name, plain = "format('%s', "+name+")", false // a cast to text would trim or extend some types
	}
	switch {
	case isString && !utf8:
		return "convert_to(" + name + ", 'UTF8')", "convert_to($%d, 'UTF8')"
	case isString && !plain:
		return name + ` COLLATE "C"`, "$%d"
	}
	return name, "$%d"
}
