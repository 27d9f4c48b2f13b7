package catalog

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// RemoveNode implements [api.Cluster].
func (c *Client) RemoveNode(ctx context.Context, o *meta.Origin, id base.NodeID) error {
	if id == 0 {
		return base.Errorf(base.NotFound, "there is no node 0")
	}
	return c.command(ctx, meta.Command{Origin: o, Drain: id})
}

// Usage implements [api.Cluster].
func (c *Client) Usage(ctx context.Context) (meta.Usage, error) {
	return c.askUsage(ctx, &control.Request{Usage: true})
}

func (c *Client) askUsage(ctx context.Context, req *control.Request) (meta.Usage, error) {
	resp, err := c.Ask(ctx, req)
	if err != nil {
		return meta.Usage{}, err
	}
	return *resp.Usage, nil
}

// Cordon implements [api.Cluster].
func (c *Client) Cordon(ctx context.Context, o *meta.Origin, cordon meta.Cordon) error {
	return c.command(ctx, meta.Command{Origin: o, Cordon: &cordon})
}

// OutagesWithout implements [api.Cluster].
func (c *Client) OutagesWithout(ctx context.Context, ids []base.NodeID) ([]meta.Outage, error) {
	resp, err := c.Ask(ctx, &control.Request{Without: ids})
	if err != nil {
		return nil, err
	}
	return resp.Usage.Outages, nil
}

// FinishUpgrade implements [api.Cluster].
func (c *Client) FinishUpgrade(ctx context.Context, o *meta.Origin) (version base.Version, raised bool, _ error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, RaiseVersion: c.cfg.Release}})
	return result.Version, result.Created, err
}
