package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

type (
	// Condition compares a column with a value. The operators are =, !=, <, <=, >, >=, in, is null and is not null.
	Condition = schema.Condition
	// Operator is how a [Condition] compares.
	Operator = schema.Operator
)

// A node holds its answer about an export back for up to heldPoll, until the export is prepared. If one answers sooner,
// requests are still a tenth of the time that has been waited so far apart, within leastPollPause and heldPoll.
const leastPollPause, heldPoll = 50 * time.Millisecond, time.Second

// Preparing reports whether the export's instant is fixed, but its size is not known yet.
func (e Export) Preparing() bool { return e.State == "preparing" }

// AwaitExport returns an export once it is no longer preparing. It waits for as long as that makes progress. If the export ends first, the error is [SnapshotExpired].
// onProgress, unless it is nil, is told the share that is done, from 0 to 1. With an error comes the export as it was last seen.
func (c *Client) AwaitExport(ctx context.Context, export Export, onProgress func(done float64)) (Export, error) {
	check := c.watchPreparing()
	for began, asked := time.Now(), time.Now(); export.Preparing(); {
		if err := check(export); err != nil {
			return export, err
		}
		if onProgress != nil && export.Progress != nil {
			onProgress(*export.Progress)
		}
		if wait.For(ctx, min(max(time.Since(began)/10, leastPollPause), heldPoll)-time.Since(asked)) != nil {
			return export, ended(ctx)
		}
		asked = time.Now()
		now, err := exchange[Export](ctx, c, call{method: http.MethodGet, path: exportPath(export.ID), ofDownload: true, held: heldPoll}, nil)
		if err != nil {
			return export, err
		}
		export = now
		if !export.Preparing() && export.State != "active" {
			return export, base.Expired(base.EndReason(export.Reason))
		}
	}
	return export, nil
}

// MarshalJSON leaves out the size and the URLs of an export that has yet to be measured, so that it cannot pass for an empty one.
func (e Export) MarshalJSON() ([]byte, error) {
	type fields Export
	type absent *struct{}
	var value any = fields(e)
	if e.Checksum == "" {
		value = struct {
			fields
			Rows     absent `json:"rows,omitempty"`
			Bytes    absent `json:"bytes,omitempty"`
			Checksum absent `json:"checksum,omitempty"`
			URL      absent `json:"url,omitempty"`
			URLs     absent `json:"urls,omitempty"`
		}{fields: fields(e)}
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSpace(text.Bytes()), err
}
