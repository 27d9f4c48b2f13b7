package catalog

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// AdvanceBackup implements [api.Cluster].
func (c *Client) AdvanceBackup(ctx context.Context, advance meta.AdvanceBackup) error {
	return c.command(ctx, meta.Command{AdvanceBackup: &advance})
}

// DeleteBackup implements [api.Cluster].
func (c *Client) DeleteBackup(ctx context.Context, id string) error {
	return c.command(ctx, meta.Command{DeleteBackup: id})
}

// SettingsAt implements [api.Cluster].
func (c *Client) SettingsAt(ctx context.Context, instant base.Timestamp) (*meta.Settings, error) {
	resp, err := c.Ask(ctx, &control.Request{SettingsAt: &instant})
	return resp.Settings, err
}
