package schema

import "encoding/json"

//go:generate go tool msgp -file definition.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace json.RawMessage with:rawBytes

// Type is a column's type.
type Type string

// The column types.
const (
	Int64     Type = "int64"
	Decimal   Type = "decimal"
	Float64   Type = "float64"
	Bool      Type = "bool"
	String    Type = "string"
	Timestamp Type = "timestamp"
	Date      Type = "date"
	UUID      Type = "uuid"
	JSON      Type = "json"
	Bytes     Type = "bytes"
)

// Column describes one column of a table.
type Column struct {
	Name     string `json:"name"`
	Type     Type   `json:"type"`
	Nullable bool   `json:"nullable,omitempty"`
	Scale    *int   `json:"scale,omitempty"` // decimal places; 2 unless given
}

// Definition is a table as its creator describes it.
type Definition struct {
	Name       string   `json:"name"`
	PrimaryKey []string `json:"primary_key"`
	Columns    []Column `json:"columns"`
}

// Change drops some of a table's columns, and then adds some at the end. An added column is nullable.
type Change struct {
	Add  []Column `json:"add_columns,omitempty"`
	Drop []string `json:"drop_columns,omitempty"`
}

// Number is the value of an int64 column, or of a decimal column without its point,
// as a signed 128-bit integer.
//
//msgp:tuple Number
type Number struct {
	Hi int64
	Lo uint64
}

// Slice is some of a table's columns and rows. The zero value is the whole table.
type Slice struct {
	// Columns must include those of the primary key, and come out in the table's order. Without any, the slice has all.
	Columns []string `json:"columns,omitempty"`
	// Where has conditions that must all hold. They may be on columns that the slice leaves out.
	Where []Condition `json:"where,omitempty"`
}

// Condition compares a column with a value. A null meets only [IsNull].
type Condition struct {
	Column string   `json:"column"`
	Op     Operator `json:"op"`
	// Value is written as in a row. [In] takes a list of values, and the tests for null take none.
	Value json.RawMessage `json:"value,omitempty"`
}

// Operator is how a [Condition] compares. Strings, bytes and the text of json values are ordered by their bytes.
type Operator string

// The operators.
const (
	Equal          Operator = "="
	NotEqual       Operator = "!="
	Less           Operator = "<"
	LessOrEqual    Operator = "<="
	Greater        Operator = ">"
	GreaterOrEqual Operator = ">="
	In             Operator = "in"
	IsNull         Operator = "is null"
	IsNotNull      Operator = "is not null"
)

// rawBytes is how a message holds JSON.
type rawBytes []byte

//msgp:tuple Assignment

// Assignment gives one column a value.
type Assignment struct {
	Place int    // see [Table.Place]
	Cell  []byte // as in a [Row]
}
