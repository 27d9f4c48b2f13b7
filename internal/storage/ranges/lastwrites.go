package ranges

import (
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// AppendKeyLine appends a line of JSON with the key and the row of a record that [Guessing.Rows] has named, if the range holds it.
func (r *Range) AppendKeyLine(dst []byte, record string) []byte {
	key := base.Key(strings.TrimPrefix(record, statemachine.RowSpace))
	if !r.Descriptor().Span.Contains(key) {
		return dst
	}
	dst, _ = r.table.AppendKeyJSON(append(dst, `{"key":`...), key.PrimaryKey()) // the key came from the same table
	if row := r.current(key).Row; row != nil {
		return append(r.columns.AppendObject(append(dst, `,"row":`...), r.shown(row)), "}\n"...)
	}
	return append(dst, `,"row":null}`+"\n"...)
}
