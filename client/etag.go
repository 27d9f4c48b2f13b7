package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/quarrytide/tidemark/internal/base"
)

// TaggedTable is a table as lists give it.
type TaggedTable struct {
	Table
	// ETag tells it from every other table that has had its name.
	ETag string `json:"etag"`
}

// TaggedTables is [Client.Tables] with each one's etag.
func (c *Client) TaggedTables(ctx context.Context) ([]TaggedTable, error) {
	list, err := get[struct{ Tables []TaggedTable }](ctx, c, "/v1/tables", "")
	return list.Tables, err
}

// DeleteTableIfMatch is [Client.DeleteTable] for the table that has an etag. It fails with [PreconditionFailed] if another
// has the name now. It succeeds, and changes nothing, if the same API key has deleted that table in this way before.
func (c *Client) DeleteTableIfMatch(ctx context.Context, name, etag string) error {
	defer c.routes.Delete(name)
	return c.removeIfMatch(ctx, tablePath(name), etag)
}

// DeleteKeyIfMatch is like [Client.DeleteTableIfMatch], for an API key.
func (c *Client) DeleteKeyIfMatch(ctx context.Context, name, etag string) error {
	return c.removeIfMatch(ctx, "/v1/keys/"+url.PathEscape(name), etag)
}

// DeleteSnapshotIfMatch is like [Client.DeleteTableIfMatch], for a named snapshot.
func (c *Client) DeleteSnapshotIfMatch(ctx context.Context, name, etag string) error {
	return c.removeIfMatch(ctx, "/v1/snapshots/"+url.PathEscape(name), etag)
}

// DeleteScheduleIfMatch is like [Client.DeleteTableIfMatch], for a schedule.
func (c *Client) DeleteScheduleIfMatch(ctx context.Context, name, etag string) error {
	return c.removeIfMatch(ctx, "/v1/schedules/"+url.PathEscape(name), etag)
}

// AlterTableIfMatch is [Client.AlterTable] for the table that has an etag. It fails with [PreconditionFailed] if that has been altered or replaced.
func (c *Client) AlterTableIfMatch(ctx context.Context, name, etag string, change TableChange) (Table, error) {
	tag, err := quoteTag(etag)
	if err != nil {
		return Table{}, err
	}
	return exchange[Table](ctx, c, call{method: http.MethodPatch, path: tablePath(name), effect: idempotent, admin: true, ifMatch: tag}, change)
}

func (c *Client) removeIfMatch(ctx context.Context, path, etag string) error {
	tag, err := quoteTag(etag)
	if err == nil {
		_, err = c.do(ctx, &call{method: http.MethodDelete, path: path, effect: deletion, admin: true, ifMatch: tag})
	}
	return err
}

func quoteTag(etag string) (string, error) {
	tag := `"` + strings.Trim(etag, `"`) + `"` // in its quotes, even "*" is only a tag that matches nothing
	if etag == "" || strings.Contains(etag, ",") || !httpguts.ValidHeaderFieldValue(tag) {
		return "", base.Errorf(BadRequest, "%q cannot be an etag", etag)
	}
	return tag, nil
}
