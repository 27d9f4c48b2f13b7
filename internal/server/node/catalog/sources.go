package catalog

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// OpenSource implements [api.Cluster].
func (c *Client) OpenSource(ctx context.Context, o *meta.Origin, open meta.OpenSource) (bool, error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, OpenSource: &open}})
	return result.Created, err
}

// Step implements [api.Cluster].
func (c *Client) Step(ctx context.Context, step meta.Step) (meta.SourceReport, error) {
	resp, err := c.Ask(ctx, &control.Request{Command: &meta.Command{Step: &step}})
	if err == nil && len(resp.Sources) == 0 {
		err = meta.ErrNoSource(step.Source)
	}
	if err != nil {
		return meta.SourceReport{}, err
	}
	return resp.Sources[0], nil
}

// DescribeSources implements [api.Cluster].
func (c *Client) DescribeSources(ctx context.Context, q meta.SourceQuery) ([]meta.SourceReport, error) {
	resp, err := c.Ask(ctx, &control.Request{Sources: &q})
	return resp.Sources, err
}

// ReleaseSource implements [api.Cluster].
func (c *Client) ReleaseSource(ctx context.Context, o *meta.Origin, release meta.ReleaseSource) error {
	return c.command(ctx, meta.Command{Origin: o, ReleaseSource: &release})
}

// DeleteSource implements [api.Cluster].
func (c *Client) DeleteSource(ctx context.Context, o *meta.Origin, name string) error {
	return c.command(ctx, meta.Command{Origin: o, DeleteSource: name})
}
