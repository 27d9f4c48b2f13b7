package catalog

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// CreateTable implements [api.Cluster].
func (c *Client) CreateTable(ctx context.Context, o *meta.Origin, def schema.Definition) (bool, error) {
	table, err := schema.Compile(def)
	if err != nil {
		return false, err
	}
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, CreateTable: &meta.CreateTable{Definition: table.Definition()}}})
	return result.Created, err
}

// AlterTable implements [api.Cluster].
func (c *Client) AlterTable(ctx context.Context, o *meta.Origin, change meta.AlterTable) (*meta.Altered, error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, AlterTable: &change}})
	return result.Altered, err
}

// DeleteTable implements [api.Cluster].
func (c *Client) DeleteTable(ctx context.Context, o *meta.Origin, name string) error {
	return c.command(ctx, meta.Command{Origin: o, DeleteTable: name, CloseFirst: true})
}

// Recover implements [api.Cluster].
func (c *Client) Recover(ctx context.Context, table base.TableID, plan string) (recovery.Report, bool, error) {
	resp, err := c.Ask(ctx, &control.Request{Recover: &control.Recover{Table: table, Plan: plan}})
	if err != nil {
		return recovery.Report{}, false, err
	}
	_, _ = c.cfg.Directory.Refresh(ctx) // so that this node routes to what it reports as done; the report stands even if this fails
	return *resp.Recovery, resp.Result.Created, nil
}
