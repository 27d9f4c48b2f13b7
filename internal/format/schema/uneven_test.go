package schema_test

import (
	"bytes"
	"encoding/json"
	"strconv"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenRows(f *testing.F) {
	formattest.Fuzz(f, 16, func(t *testing.T, s formattest.Sample) {
		table, columns := s.Table, s.Table.Definition().Columns
		var lastKey []byte
		for i, row := range s.Rows {
			totals := table.Measure(row)
			for _, format := range formattest.Formats {
				line := table.AppendLine(nil, format, row)
				formattest.Same(t, "the row that its line gives", must.Get(table.ParseLine(format, line)), row)
				if size := (base.Size{Bytes: int64(schema.RowLen(format, line)), Checksum: schema.Checksum(line)}); size != totals.In[format] {
					t.Fatalf("%.200q has the size %v, and the totals %v", line, size, totals.In[format])
				}
			}
			key := table.AppendKey(nil, row)
			formattest.Same(t, "the key that its JSON gives", must.Get(table.ParseKey(must.Get(table.AppendKeyJSON(nil, key)))), key)
			if bytes.Compare(lastKey, key) >= 0 {
				t.Fatalf("key %x does not sort after %x", key, lastKey)
			}
			lastKey = key

			var object map[string]json.RawMessage
			must.Do(json.Unmarshal(table.AppendLine(nil, base.NDJSON, row), &object))
			for j, c := range columns {
				if null := string(object[c.Name]) == "null"; null != (s.Cells[i][j] == nil) {
					t.Fatalf("column %q has %.200s for %.200q", c.Name, object[c.Name], s.Cells[i][j])
				} else if !null {
					formattest.Same(t, "a value", cellText(c.Type, object[c.Name]), s.Cells[i][j])
				}
			}
		}
	})
}

// cellText reads an exported value with the standard library, and writes it as a sample's cells are.
func cellText(kind schema.Type, value json.RawMessage) []byte {
	switch {
	case kind == schema.Float64:
		return strconv.AppendFloat(nil, must.Get(strconv.ParseFloat(string(value), 64)), 'g', -1, 64)
	case kind == schema.JSON:
		var document any
		decoder := json.NewDecoder(bytes.NewReader(value))
		decoder.UseNumber()
		must.Do(decoder.Decode(&document))
		return must.Get(json.Marshal(document))
	case value[0] == '"':
		var text string
		must.Do(json.Unmarshal(value, &text))
		return []byte(text)
	}
	return value
}
