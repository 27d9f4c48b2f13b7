package schema

//go:generate go tool msgp -file definition.go -o codec_gen.go -io=false -tests=false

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

// Number is the value of an int64 column, or of a decimal column without its point,
// as a signed 128-bit integer.
//
//msgp:tuple Number
type Number struct {
	Hi int64
	Lo uint64
}
