package parquetfile

// Spark refuses a file that has Parquet's UUID, polars reads its JSON as bytes, and pyarrow can filter on neither. A file may have strings in their place.
// A uuid's NDJSON is a string's, so nothing needs to record it. A document's is not, and so a label names those columns.

import (
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// documentsLabel has the names of the strings that are JSON documents, one on each line.
const documentsLabel = "tidemark.json_columns"

// WithPlainTypes returns the export with its uuid and json columns stored as strings. [Unpack] gives the same text for such a file.
func (e Export) WithPlainTypes() Export {
	var documents []string
	e.Table.Columns = slices.Clone(e.Table.Columns)
	for i := range e.Table.Columns {
		if c := &e.Table.Columns[i]; c.Type == schema.UUID {
			c.Type = schema.String
		} else if c.Type == schema.JSON {
			documents = append(documents, c.Name)
		}
	}
	if documents != nil {
		labels := map[string]string{documentsLabel: strings.Join(documents, "\n")}
		maps.Copy(labels, e.Labels)
		e.Labels = labels
	}
	return e
}

// retyped returns some columns, in which those that the label names have one type in the place of another.
func retyped(columns []schema.Column, label string, from, to schema.Type) []schema.Column {
	columns, names := slices.Clone(columns), strings.Split(label, "\n")
	for i := range columns {
		if c := &columns[i]; c.Type == from && slices.Contains(names, c.Name) {
			c.Type = to
		}
	}
	return columns
}
