package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// Part has some consecutive rows of an export. It is a whole Parquet file, or one zstd frame of a compressed export's file.
type Part struct {
	Name   string `json:"name"`
	URL    string `json:"url"` // names the node that serves it without a second hop, but its path works on any
	Rows   int64  `json:"rows"`
	Bytes  int64  `json:"bytes"`
	Offset int64  `json:"offset"` // the sum of the lengths of the parts before it
	SHA256 string `json:"sha256"`
	// FirstKey and LastKey are JSON objects, or null in the one part of an export that has no rows.
	FirstKey json.RawMessage `json:"first_key"`
	LastKey  json.RawMessage `json:"last_key"`
}

// PartsPage is the answer to one request for parts.
type PartsPage struct {
	Parts []Part `json:"parts"`
	Next  string `json:"next,omitempty"` // unless the last part has been listed
}

// PartsPage lists the parts of an export that follow the one with some name, or the first if that is empty.
func (c *Client) PartsPage(ctx context.Context, id, after string) (PartsPage, error) {
	return c.partsPage(ctx, Export{ID: id}, after)
}

func (c *Client) partsPage(ctx context.Context, export Export, after string) (page PartsPage, err error) {
	if export.Format != "parquet" {
		export.URL = "" // it serves the file, and no list
	}
	_, err = c.byKeyOrURL(ctx, call{
		method: http.MethodGet, path: exportPath(export.ID) + "/parts", query: url.Values{"after": {after}}.Encode(),
		accept: func(body []byte) bool {
			page = PartsPage{}
			return json.Unmarshal(body, &page) == nil && page.Parts != nil
		},
	}, export.URL, "")
	return page, err
}

// Parts yields all the parts of an export in key order, or ends with an error.
// While the export is preparing it waits for each to be made, and a part can be fetched as soon as it has been yielded.
func (c *Client) Parts(ctx context.Context, id string) iter.Seq2[Part, error] {
	return c.partsOf(ctx, func() *Export { return &Export{ID: id} })
}

// partsOf is given the export as it was last seen, since that has a URL only once it is active.
func (c *Client) partsOf(ctx context.Context, latest func() *Export) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		check := c.watchPreparing()
		for after := ""; ; {
			page, err := c.partsPage(ctx, *latest(), after)
			if CodeOf(err) == Unavailable { // the next part may take longer than a call is retried for
				if export, failed := c.Export(ctx, latest().ID); failed == nil && export.Preparing() {
					if err = check(export); err == nil {
						continue
					}
				}
			}
			if err != nil {
				yield(Part{}, err)
				return
			}
			check = c.watchPreparing()
			listed := time.Now()
			for i, p := range page.Parts {
				if !yield(p, nil) {
					return
				}
				if i >= leastListUse && i < len(page.Parts)-leastListUse && time.Since(listed) > listLife { // the homes may have changed
					page.Next = p.Name
					break
				}
			}
			after = page.Next
			if after == "" {
				return
			}
		}
	}
}
