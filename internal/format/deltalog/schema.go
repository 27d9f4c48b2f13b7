package deltalog

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

type structType struct {
	Type   string  `json:"type"`
	Fields []field `json:"fields"`
}

type field struct {
	Name     string         `json:"name"`
	Type     any            `json:"type"` // a name, or an object for a nested type
	Nullable bool           `json:"nullable"`
	Metadata map[string]any `json:"metadata"`
}

// typeNames are for Parquet files in which a uuid or a document is a string.
var typeNames = map[schema.Type]string{
	schema.Int64: "long", schema.Float64: "double", schema.Bool: "boolean", schema.String: "string", schema.Timestamp: "timestamp",
	schema.Date: "date", schema.UUID: "string", schema.JSON: "string", schema.Bytes: "binary",
}

// SchemaString returns the schema of a table with some columns. What an earlier schema says about a column of the same name, such as a comment, stays.
func SchemaString(columns []schema.Column, earlier string) (string, error) {
	fields, folded := fieldsOf(earlier), map[string]string{}
	table := structType{Type: "struct"}
	for _, c := range columns {
		if other, taken := folded[strings.ToLower(c.Name)]; taken {
			return "", fmt.Errorf("the columns %q and %q differ only in case, which Delta forbids", other, c.Name)
		}
		folded[strings.ToLower(c.Name)] = c.Name
		name, known := typeNames[c.Type]
		if c.Type == schema.Decimal && c.Scale != nil {
			name = fmt.Sprintf("decimal(%d,%d)", schema.MaxDigits, *c.Scale)
		} else if !known {
			return "", fmt.Errorf("column %q: this release has no Delta type for %q", c.Name, c.Type)
		}
		f := field{c.Name, name, c.Nullable, map[string]any{}}
		if i := slices.IndexFunc(fields, func(old field) bool { return old.Name == c.Name && old.Metadata["comment"] != nil }); i >= 0 {
			f.Metadata["comment"] = fields[i].Metadata["comment"]
		}
		table.Fields = append(table.Fields, f)
	}
	text, err := json.Marshal(table)
	return string(text), err
}

// fieldsOf returns none for a schema that cannot be read.
func fieldsOf(schemaString string) []field {
	var table structType
	if json.Unmarshal([]byte(schemaString), &table) != nil {
		return nil
	}
	return table.Fields
}

// Shape returns a text that is the same for two schemas just if their columns have the same names and types.
func Shape(schemaString string) string {
	var shape strings.Builder
	for _, f := range fieldsOf(schemaString) {
		fmt.Fprintf(&shape, "%q %v %v\n", f.Name, f.Type, f.Nullable)
	}
	return shape.String()
}

// checkNoRules fails if a column has an expression that a writer would have to evaluate.
func checkNoRules(schemaString string) error {
	for _, f := range fieldsOf(schemaString) {
		if f.Metadata["delta.invariants"] != nil || f.Metadata["delta.generationExpression"] != nil {
			return fmt.Errorf("its column %.100q is generated, or has an invariant", f.Name)
		}
	}
	return nil
}
