package catalog

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// BeginLoad implements [api.Cluster].
func (c *Client) BeginLoad(ctx context.Context, o *meta.Origin, load meta.BeginLoad) (meta.LoadID, error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, BeginLoad: &load}})
	return result.Load, err
}

// RenewLoad implements [api.Cluster].
func (c *Client) RenewLoad(ctx context.Context, id meta.LoadID) error {
	return c.command(ctx, meta.Command{RenewLoad: id})
}

// FinishLoad implements [api.Cluster].
func (c *Client) FinishLoad(ctx context.Context, o *meta.Origin, id meta.LoadID, discardWrites bool) (bool, error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, FinishLoad: id, DiscardWrites: discardWrites}})
	return result.Created, err
}

// AbandonLoad implements [api.Cluster].
func (c *Client) AbandonLoad(ctx context.Context, o *meta.Origin, id meta.LoadID) error {
	return c.command(ctx, meta.Command{Origin: o, AbandonLoad: id})
}

// BeginRestore implements [api.Cluster].
func (c *Client) BeginRestore(ctx context.Context, o *meta.Origin, r meta.BeginRestore) (meta.Result, error) {
	return c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, BeginRestore: &r}})
}

// FinishRestore implements [api.Cluster].
func (c *Client) FinishRestore(ctx context.Context, o *meta.Origin, r meta.FinishRestore) (bool, error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, FinishRestore: &r}})
	return result.Created, err
}

// DropsAt implements [api.Cluster].
func (c *Client) DropsAt(ctx context.Context, instant base.Timestamp) (meta.Drops, error) {
	resp, err := c.Ask(ctx, &control.Request{DropsAt: &instant})
	if err != nil {
		return meta.Drops{}, err
	}
	return *resp.Drops, nil
}

// SetLabel implements [api.Cluster].
func (c *Client) SetLabel(ctx context.Context, change meta.SetLabel) error {
	return c.command(ctx, meta.Command{SetLabel: &change})
}
