package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

func tablePath(name string) string { return "/v1/tables/" + url.PathEscape(name) }

// CreateTable creates a table. It succeeds if the same table exists already.
func (c *Client) CreateTable(ctx context.Context, table Table) error {
	_, err := exchange[Table](ctx, c, call{method: http.MethodPost, path: "/v1/tables", effect: idempotent, admin: true}, table)
	c.routes.Delete(table.Name)
	return err
}

// Tables lists the tables.
func (c *Client) Tables(ctx context.Context) ([]Table, error) {
	list, err := get[struct{ Tables []Table }](ctx, c, "/v1/tables", "")
	return list.Tables, err
}

// Table describes one table.
func (c *Client) Table(ctx context.Context, name string) (Table, error) {
	return get[Table](ctx, c, tablePath(name), "")
}

// TableIn describes a table with the columns that it has in a snapshot. If no live snapshot of that name has the table, it is [Client.Table].
func (c *Client) TableIn(ctx context.Context, name, snapshot string) (Table, error) {
	if snapshot == "" {
		return c.Table(ctx, name)
	}
	return get[Table](ctx, c, tablePath(name), url.Values{"snapshot": {snapshot}}.Encode())
}

// DeleteTable deletes a table and its rows. It fails with [InUse] while exports, snapshots or schedules need it.
func (c *Client) DeleteTable(ctx context.Context, name string) error {
	defer c.routes.Delete(name)
	return c.remove(ctx, tablePath(name))
}

// Ranges lists a table's ranges in key order.
func (c *Client) Ranges(ctx context.Context, table string) ([]Range, error) {
	list, err := get[struct{ Ranges []Range }](ctx, c, tablePath(table)+"/ranges", "")
	return list.Ranges, err
}

// CountRows returns how many rows a table has. The cluster pins an instant for that, as for an export, and releases it at once.
func (c *Client) CountRows(ctx context.Context, table string) (int64, error) {
	count, err := exchange[struct{ Rows *int64 }](ctx, c, call{method: http.MethodPost, path: tablePath(table) + "/count"}, nil)
	if err != nil {
		return 0, err
	}
	return *count.Rows, nil
}

// SplitTable makes each key, a JSON object, the start of a range, so that a load is spread from the start.
func (c *Client) SplitTable(ctx context.Context, table string, keys []json.RawMessage) error {
	split := call{method: http.MethodPost, path: tablePath(table) + "/split"}
	err := c.send(ctx, split, map[string]any{"keys": keys})
	c.routes.Delete(table)
	return err
}
