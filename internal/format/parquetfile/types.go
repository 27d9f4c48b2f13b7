package parquetfile

import (
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// fixedBytes is the size of a decimal and of a UUID.
const fixedBytes = 16

// schemaOf returns the Parquet schema of a table.
func schemaOf(table schema.Definition) (*parquet.Schema, error) {
	group := orderedGroup{Group: parquet.Group{}, columns: table.Columns}
	for _, c := range table.Columns {
		node, err := parquetType(c)
		if err != nil {
			return nil, err
		}
		if c.Nullable {
			node = parquet.Optional(node)
		}
		group.Group[c.Name] = node
	}
	return parquet.NewSchema(table.Name, group), nil
}

// orderedGroup keeps the table's column order, where a [parquet.Group] sorts by name.
type orderedGroup struct {
	parquet.Group
	columns []schema.Column
}

func (g orderedGroup) Fields() []parquet.Field {
	sorted := g.Group.Fields()
	fields := make([]parquet.Field, len(g.columns))
	for i, c := range g.columns {
		fields[i] = sorted[slices.IndexFunc(sorted, func(f parquet.Field) bool { return f.Name() == c.Name })]
	}
	return fields
}

func parquetType(c schema.Column) (parquet.Node, error) {
	switch {
	case c.Type == schema.Int64:
		return parquet.Int(64), nil
	case c.Type == schema.Decimal && c.Scale != nil:
		return parquet.Decimal(*c.Scale, schema.MaxDigits, parquet.FixedLenByteArrayType(fixedBytes)), nil
	case c.Type == schema.Float64:
		return parquet.Leaf(parquet.DoubleType), nil
	case c.Type == schema.Bool:
		return parquet.Leaf(parquet.BooleanType), nil
	case c.Type == schema.String:
		return parquet.String(), nil
	case c.Type == schema.Timestamp:
		return parquet.Timestamp(parquet.Microsecond), nil
	case c.Type == schema.Date:
		return parquet.Date(), nil
	case c.Type == schema.UUID:
		return parquet.UUID(), nil
	case c.Type == schema.JSON:
		return parquet.JSON(), nil
	case c.Type == schema.Bytes:
		return parquet.Leaf(parquet.ByteArrayType), nil
	}
	return nil, fmt.Errorf("column %q: this release cannot write its type, %q, as Parquet", c.Name, c.Type)
}
