package api

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// sliceOf takes the slice in a request. The meta group checks it against the table that the request turns out to mean.
func sliceOf(columns []string, where []schema.Condition) (schema.Slice, error) {
	if columns != nil && len(columns) == 0 {
		return schema.Slice{}, base.Errorf(base.BadRequest, `"columns" is empty: leave it out to mean all columns`)
	}
	slice := schema.Slice{Columns: columns, Where: where}
	if slice.CheckSize() != nil { // a JSON library, or a backup, may have spelt the same values with more spaces or escapes
		slice.Where = slices.Clone(where)
		for i, c := range where {
			if shortest := jsontext.Value(c.Value).Clone(); shortest.Format() == nil {
				slice.Where[i].Value = []byte(shortest)
			}
		}
	}
	return slice, slice.CheckSize()
}

// appendSlice appends what tells one request's slice from another's, which is nothing for a whole table.
func appendSlice(dst []byte, s schema.Slice) []byte {
	if s.IsZero() {
		return dst
	}
	return fmt.Appendf(dst, " %q %q", s.Columns, s.Where)
}

// schemaOf returns the table that an export's rows make, or nil if the view lacks it.
func schemaOf(v *meta.View, e *meta.Export) *schema.Definition {
	t := v.SchemaAt(e.TS, e.Table)
	if t == nil || v.Ceiling <= e.TS && v.Export(e.ID) == nil {
		return nil
	}
	if e.Recipe == nil {
		return new(t.Definition())
	}
	selection, err := e.Recipe.Select(t)
	if err != nil {
		return nil
	}
	return new(selection.Table().Definition())
}
