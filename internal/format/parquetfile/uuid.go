package parquetfile

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// WithUUIDsAsText returns the table with a string in the place of each uuid. The two have the same NDJSON, so [Unpack] still gives the export.
func WithUUIDsAsText(table schema.Definition) schema.Definition {
	table.Columns = slices.Clone(table.Columns)
	for i := range table.Columns {
		if c := &table.Columns[i]; c.Type == schema.UUID {
			c.Type = schema.String
		}
	}
	return table
}
