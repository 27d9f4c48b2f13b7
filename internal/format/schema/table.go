// Package schema knows what a table's rows look like: as JSON and CSV from users, as stored
// rows and ordered keys, and as the lines of an export.
//
// Invariants:
//   - A [Row] is checked once, when it is parsed. Everything else trusts it, and may panic on
//     bytes that did not come from the same [Table].
//   - Equal values have equal encodings, and encoded keys sort as their values do.
//   - The bytes of a rendered line never change between releases: stored totals and
//     half-finished downloads depend on them. Golden files in testdata check that.
package schema

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/internal/base"
)

// Limits on tables and rows.
const (
	MaxRowBytes = 1 << 20 // as NDJSON, without the LF or its nulls, and with each int64 and decimal outside the key as zero
	MaxKeyBytes = 2 << 10 // a string counts its bytes, a UUID 16, and any other type 8
	MaxColumns  = 1600

	maxColumnName = 255
	defaultScale  = 2
)

// tableName admits what needs no escaping in a URL, a header or a file name.
var tableName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

// kind is a [Type] in a form that is quick to switch on.
type kind uint8

const (
	kindInt64 kind = iota
	kindString
	kindTimestamp
	kindDecimal
	kindFloat64
	kindBool
	kindDate
	kindUUID
	// The kinds from here on are written in one way in JSON, and in another in CSV.
	kindJSON
	kindBytes
)

var kinds = map[Type]kind{
	Int64: kindInt64, String: kindString, Timestamp: kindTimestamp,
	Decimal: kindDecimal, Float64: kindFloat64, Bool: kindBool,
	Date: kindDate, UUID: kindUUID, JSON: kindJSON, Bytes: kindBytes,
}

// quoted reports whether JSON carries the kind's values in strings.
func (k kind) quoted() bool {
	return k.in(1<<kindString | 1<<kindTimestamp | 1<<kindDecimal | 1<<kindDate | 1<<kindUUID | 1<<kindBytes)
}

// fitsKey reports whether a key may have the kind.
func (k kind) fitsKey() bool {
	return k.in(1<<kindInt64 | 1<<kindString | 1<<kindTimestamp | 1<<kindDate | 1<<kindUUID)
}

func (k kind) in(set uint32) bool { return set>>(k&31)&1 != 0 }

type column struct {
	name     string
	member   string // the name as a JSON string
	prefix   string // what precedes the value in NDJSON, such as `,"id":`
	scale    int
	kind     kind
	nullable bool
	inKey    bool
}

// Table is a compiled [Definition]. It is immutable and safe for concurrent use.
type Table struct {
	def       Definition
	columns   []column
	key       []int // indexes of the key's columns, in key order
	times     []int // indexes of the timestamp columns
	byName    map[string]int
	csvHeader []byte
	// fixedBytes bounds the part of an NDJSON line that is not the text of strings.
	fixedBytes int

	// These are zero unless the table comes from [Table.Alter].
	revision    base.Revision
	evolution   *evolution
	stored      *Table // see [Table.Places]
	places      []int  // see [Table.Place]
	fillerBytes int    // in each row that is stored now
}

// CheckTableName refuses a name that no table can have.
func CheckTableName(name string) error {
	if !tableName.MatchString(name) {
		return badRequest("table name %s: use 1 to 128 ASCII letters, digits, '_', '-' or '.', and do not start with '-' or '.'", Excerpt(name))
	}
	return nil
}

// Compile checks a definition and prepares it for use.
func Compile(def Definition) (*Table, error) {
	if err := CheckTableName(def.Name); err != nil {
		return nil, err
	}
	if free, _ := def.uncounted(); len(def.Columns) == 0 || len(def.Columns)-free > MaxColumns {
		return nil, badRequest("a table has 1 to %d columns, not %d", MaxColumns, len(def.Columns))
	}
	t := &Table{def: def.clone(), byName: make(map[string]int, len(def.Columns))}
	for i := range t.def.Columns {
		if err := t.addColumn(&t.def.Columns[i]); err != nil {
			return nil, err
		}
		if t.columns[i].kind == kindTimestamp {
			t.times = append(t.times, i)
		}
	}
	t.csvHeader[len(t.csvHeader)-1] = '\n'

	if len(def.PrimaryKey) == 0 {
		return nil, badRequest("the primary key needs at least one column")
	}
	for _, name := range def.PrimaryKey {
		if err := t.addKeyColumn(name); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// addColumn compiles def, and fills in its default scale.
func (t *Table) addColumn(def *Column) error {
	name := def.Name
	if name == "" || len(name) > maxColumnName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return badRequest("column name %s: use 1 to %d bytes of UTF-8 without control characters", Excerpt(name), maxColumnName)
	}
	if _, taken := t.byName[name]; taken {
		return badRequest("column %q is defined twice", name)
	}
	k, ok := kinds[def.Type]
	if !ok {
		return badRequest("column %q has unknown type %s: use int64, decimal, float64, bool, string, timestamp, date, uuid, json or bytes", name, Excerpt(def.Type))
	}
	switch {
	case k == kindDecimal:
		if def.Scale == nil {
			def.Scale = new(defaultScale)
		}
		if *def.Scale < 0 || *def.Scale > MaxDigits {
			return badRequest("column %q has scale %d: use 0 to %d", name, *def.Scale, MaxDigits)
		}
	case def.Scale != nil:
		return badRequest("column %q has a scale but is not a decimal", name)
	}

	c, text := newColumn(*def), []byte(name)
	if len(t.columns) == 0 {
		c.prefix = "{" + c.prefix[1:]
	}
	t.csvHeader = append(appendCSVString(t.csvHeader, text, textFlags(text)), ',')
	t.fixedBytes += len(c.prefix) + maxScalarBytes
	t.byName[name] = len(t.columns)
	t.columns = append(t.columns, c)
	return nil
}

func newColumn(def Column) column {
	c := column{name: def.Name, kind: kinds[def.Type], nullable: def.Nullable}
	if def.Scale != nil {
		c.scale = *def.Scale
	}
	text := []byte(def.Name)
	c.member = string(appendJSONString(nil, text, textFlags(text)))
	c.prefix = "," + c.member + ":"
	return c
}

func (t *Table) addKeyColumn(name string) error {
	i, ok := t.byName[name]
	if !ok {
		return badRequest("the primary key names %s, which is not a column", Excerpt(name))
	}
	c := &t.columns[i]
	switch {
	case c.inKey:
		return badRequest("the primary key names %q twice", name)
	case c.nullable:
		return badRequest("key column %q cannot be nullable", name)
	case !c.kind.fitsKey():
		return badRequest("key column %q is a %s: keys use int64, string, timestamp, date and uuid", name, t.def.Columns[i].Type)
	}
	c.inKey = true
	t.key = append(t.key, i)
	return nil
}

// Definition returns a copy of the table's definition, in which every decimal has its scale set.
func (t *Table) Definition() Definition { return t.def.clone() }

// Width returns the number of columns.
func (t *Table) Width() int { return len(t.columns) }

// Column returns the position of the named column.
func (t *Table) Column(name string) (index int, ok bool) {
	index, ok = t.byName[name]
	return index, ok
}

func (d Definition) clone() Definition {
	d.PrimaryKey = slices.Clone(d.PrimaryKey)
	d.Columns = slices.Clone(d.Columns)
	for i, c := range d.Columns {
		if c.Scale != nil {
			d.Columns[i].Scale = new(*c.Scale)
		}
	}
	return d
}

func (t *Table) unknownColumn(name string) error {
	return badRequest("unknown column %s in table %q", Excerpt(name), t.def.Name)
}

func badRequest(format string, args ...any) error {
	return base.Errorf(base.BadRequest, format, args...)
}

// Excerpt quotes the start of a user's text for an error message.
func Excerpt[T ~string | ~[]byte](text T) string {
	const limit = 64
	if len(text) > limit {
		return strconv.Quote(string(text[:limit])) + "..."
	}
	return strconv.Quote(string(text))
}
