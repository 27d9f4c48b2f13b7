// Package catalog turns the calls of the HTTP interface and of exports into requests to the meta leader.
// Each request has a time limit, and the node tries to see a change before its caller is answered.
package catalog

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

const (
	// CallTime bounds any call that does not wait for a pin.
	CallTime  = 10 * time.Second
	claimTime = 25 * time.Second
)

// Leader is the part of a [control.Client] that a [Client] calls.
type Leader interface {
	Call(context.Context, *control.Request) (control.Response, error)
	LookupExport(context.Context, meta.ExportID, meta.Purpose) (meta.Export, meta.CatalogVersion, error)
}

// Config is the parts of a node that a [Client] works with.
type Config struct {
	Meta      Leader
	Directory *directory.Directory
	Folder    *folder.Folder
	Clock     boottime.Clock
	// Release is the last version that the node's program knows.
	Release base.Version
}

// Client makes one node's calls.
type Client struct{ cfg Config }

// New returns a client.
func New(cfg Config) *Client { return &Client{cfg} }

// Ask makes any request, and does not wait for the node to see its effect.
func (c *Client) Ask(ctx context.Context, req *control.Request) (control.Response, error) {
	limit := CallTime
	if req.Claim != nil || req.Command != nil && req.Command.Step != nil {
		limit = claimTime
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return c.cfg.Meta.Call(ctx, req)
}

// change asks for a change to the catalog, and has this node see it before the user is answered.
func (c *Client) change(ctx context.Context, req *control.Request) (meta.Result, error) {
	resp, err := c.Ask(ctx, req)
	if err != nil {
		return resp.Result, err
	}
	_, _ = c.cfg.Directory.Refresh(ctx) // the change stands even if this fails
	if resp.WaitingFor != nil {
		return resp.Result, &base.PendingError{WaitingFor: resp.WaitingFor}
	}
	return resp.Result, nil
}

func (c *Client) command(ctx context.Context, command meta.Command) error {
	_, err := c.change(ctx, &control.Request{Command: &command})
	return err
}

// WasMade implements [api.Cluster].
func (c *Client) WasMade(ctx context.Context, o *meta.Origin) (bool, error) {
	_, err := c.Ask(ctx, &control.Request{Command: new(meta.Recall(*o))})
	if base.CodeOf(err) == base.Conflict {
		return false, nil
	}
	return err == nil, err
}

// Record implements [api.Cluster].
func (c *Client) Record(ctx context.Context, o *meta.Origin, refusal *base.Error) error {
	return c.command(ctx, meta.Command{Origin: o, Outcome: &meta.Outcome{Err: refusal}})
}
