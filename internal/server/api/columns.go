package api

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// shown returns a stored row with a table's columns. If the row is newer than those, [server.onCurrentTables] tries again.
func shown(t *meta.OpenTable, stored schema.Row) (schema.Row, error) {
	row, ok := t.Schema.FromStored(new([]byte), stored)
	if !ok {
		return nil, base.ErrColumnsChanged
	}
	return row, nil
}
