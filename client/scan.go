package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/stream"
)

// streamedRows is the most rows that a call on a stream asks for.
const streamedRows = 100

// ScanRequest asks for one page of a table's rows, in key order.
type ScanRequest struct {
	Table      string
	Prefix     json.RawMessage // an object with the first columns of the key; nil for all rows
	Limit      int             // up to 10,000; zero means 100
	Descending bool
	After      string // the Next of the page before, which had the same Table, Prefix and Descending
}

// Page is some rows as they were at one instant.
type Page struct {
	Rows []Row     `json:"rows"`
	TS   Timestamp `json:"ts,string"`
	// Next is empty on the last page. Any page may have fewer rows than were asked for, or none.
	Next string `json:"next,omitempty"`
}

// Scan reads a page. It shows just the transactions up to its TS, which include all that were acknowledged before the call.
func (c *Client) Scan(ctx context.Context, req ScanRequest) (Page, error) {
	return onCurrentKey(c, req.Table, func() (Page, error) { return c.scan(ctx, req) })
}

func (c *Client) scan(ctx context.Context, req ScanRequest) (page Page, _ error) {
	routes, err := c.routesOf(ctx, req.Table)
	if err != nil {
		return page, err
	}
	query := url.Values{}
	if req.Prefix != nil {
		if query, err = routes.schema.PrefixQuery(req.Prefix); err != nil {
			return page, err
		}
	}
	scan := call{method: http.MethodGet, path: tablePath(req.Table) + "/rows", table: routes}
	if scan.key, err = routes.schema.ParsePrefixQuery(query); err != nil {
		return page, err
	}
	if slices.ContainsFunc(schema.ScanOptions, routes.schema.InKey) {
		object, err := routes.schema.PrefixJSON(query)
		if err != nil {
			return page, err
		}
		query = url.Values{"_prefix": {string(object)}}
	}
	if req.Limit != 0 {
		query.Set("_limit", strconv.Itoa(req.Limit))
	}
	if req.Descending {
		query.Set("_order", "desc")
		scan.key = append(scan.key, 0xff) // nearly always in the last range that has the prefix
	}
	if req.After != "" {
		query.Set("_after", req.After)
	}
	scan.query = query.Encode()
	if req.Limit <= streamedRows {
		scan.frame = stream.Frame{Kind: stream.Scan, Head: []byte(req.Table), Body: []byte(scan.query)}
	}
	return exchange[Page](ctx, c, scan, nil)
}

// RowKey names a row.
type RowKey struct {
	Table string          `json:"table"`
	Key   json.RawMessage `json:"key"`
}

// Rows is the answer to [Client.Read].
type Rows struct {
	Rows []*Row    `json:"rows"` // one for each key, and nil where there is no row
	TS   Timestamp `json:"ts,string"`
}

// Read reads up to 10,000 rows of any tables at one instant, as [Client.Scan] reads a page.
func (c *Client) Read(ctx context.Context, keys ...RowKey) (Rows, error) {
	body, err := json.Marshal(map[string][]RowKey{"reads": keys})
	if err != nil || len(keys) == 0 {
		return Rows{}, base.Errorf(BadRequest, "a read needs one or more keys, each of which is valid JSON")
	}
	read := call{method: http.MethodPost, path: "/v1/read", body: body}
	if len(keys) <= streamedRows {
		read.frame = stream.Frame{Kind: stream.ReadKeys, Body: body}
	}
	if read.table, err = c.routesOf(ctx, keys[0].Table); err != nil {
		return Rows{}, err
	}
	read.key, _ = read.table.schema.RoutingKey(keys[0].Key) // any node can say what is wrong with it
	return exchange[Rows](ctx, c, read, nil)
}
