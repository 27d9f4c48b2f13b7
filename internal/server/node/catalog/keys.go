package catalog

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// CreateKey implements [api.Cluster].
func (c *Client) CreateKey(ctx context.Context, o *meta.Origin, key meta.Key) error {
	return c.command(ctx, meta.Command{Origin: o, CreateKey: &key})
}

// DeleteKey implements [api.Cluster].
func (c *Client) DeleteKey(ctx context.Context, o *meta.Origin, name string) error {
	return c.command(ctx, meta.Command{Origin: o, DeleteKey: name})
}

// ChangeKey implements [api.Cluster].
func (c *Client) ChangeKey(ctx context.Context, o *meta.Origin, change meta.KeyChange) (meta.Key, error) {
	return c.changeKey(ctx, meta.Command{Origin: o, ChangeKey: &change})
}

// RotateKey implements [api.Cluster].
func (c *Client) RotateKey(ctx context.Context, o *meta.Origin, rotation meta.Rotation) (meta.Key, error) {
	rotation.WallTime = c.cfg.Clock.Wall()
	return c.changeKey(ctx, meta.Command{Origin: o, RotateKey: &rotation})
}

func (c *Client) changeKey(ctx context.Context, command meta.Command) (meta.Key, error) {
	result, err := c.change(ctx, &control.Request{Command: &command})
	if result.Key == nil {
		return meta.Key{}, err
	}
	return *result.Key, err
}
