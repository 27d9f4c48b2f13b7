package parquetfile

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// pandasTypes has each type's pandas_type and numpy_type, as pandas' guide for developers defines those.
var pandasTypes = map[schema.Type][2]string{
	schema.Int64: {"int64", "int64"}, schema.Float64: {"float64", "float64"}, schema.Bool: {"bool", "bool"}, schema.Decimal: {"decimal", "object"},
	schema.Timestamp: {"datetimetz", "datetime64[us]"}, schema.Date: {"date", "object"},
	schema.String: {"unicode", "object"}, schema.JSON: {"unicode", "object"}, schema.UUID: {"bytes", "object"}, schema.Bytes: {"bytes", "object"},
}

func isNullableInteger(c schema.Column) bool { return c.Type == schema.Int64 && c.Nullable }

// withPandasLabel adds a description of the columns if pandas needs one. Without it, pandas reads integers as floats once a column has a null, and loses their low digits.
func withPandasLabel(labels map[string]string, columns []schema.Column) map[string]string {
	if !slices.ContainsFunc(columns, isNullableInteger) {
		return labels
	}
	var described []map[string]any
	for _, c := range columns {
		d := map[string]any{"name": c.Name, "field_name": c.Name, "pandas_type": pandasTypes[c.Type][0], "numpy_type": pandasTypes[c.Type][1], "metadata": nil}
		switch {
		case isNullableInteger(c):
			d["numpy_type"] = "Int64"
		case c.Type == schema.Bool && c.Nullable:
			d["numpy_type"] = "boolean"
		case c.Type == schema.Timestamp:
			d["metadata"] = map[string]string{"timezone": "UTC"}
		case c.Type == schema.Decimal:
			d["metadata"] = map[string]int{"precision": schema.MaxDigits, "scale": *c.Scale}
		}
		described = append(described, d)
	}
	text, _ := json.Marshal(map[string]any{"index_columns": []any{}, "column_indexes": []any{}, "columns": described}) // strings and numbers always encode
	all := map[string]string{"pandas": string(text)}
	maps.Copy(all, labels)
	return all
}
