package client

import (
	"context"
	"net/http"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// TableChange drops some of a table's columns, and then adds some at the end. An added column is always nullable.
type TableChange = schema.Change

// AlterTable changes a table's columns, and returns its definition. It returns once no node can serve the old columns.
func (c *Client) AlterTable(ctx context.Context, name string, change TableChange) (Table, error) {
	return exchange[Table](ctx, c, call{method: http.MethodPatch, path: tablePath(name), effect: idempotent, admin: true}, change)
}
