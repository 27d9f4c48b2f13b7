package catalog

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// CreateSnapshot implements [api.Cluster].
func (c *Client) CreateSnapshot(ctx context.Context, o *meta.Origin, name string, tables []string, lease time.Duration) (meta.Snapshot, bool, error) {
	spec := &meta.SnapshotSpec{Name: name, Tables: tables, Lease: lease, Origin: o}
	result, err := c.change(ctx, &control.Request{Claim: &meta.Claim{Snapshot: spec, WallTime: c.cfg.Clock.Wall()}})
	if err != nil {
		return meta.Snapshot{}, false, err
	}
	return *result.Snapshot, result.Created, nil
}

// DeleteSnapshot implements [api.Cluster].
func (c *Client) DeleteSnapshot(ctx context.Context, o *meta.Origin, name string) error {
	return c.command(ctx, meta.Command{Origin: o, DeleteSnapshot: name})
}

// CreateSchedule implements [api.Cluster].
func (c *Client) CreateSchedule(ctx context.Context, o *meta.Origin, s meta.Schedule) (meta.Schedule, bool, error) {
	result, err := c.change(ctx, &control.Request{Command: &meta.Command{Origin: o, CreateSchedule: &s}})
	if err != nil {
		return meta.Schedule{}, false, err
	}
	return *result.Schedule, result.Created, nil
}

// DeleteSchedule implements [api.Cluster].
func (c *Client) DeleteSchedule(ctx context.Context, o *meta.Origin, name string) error {
	return c.command(ctx, meta.Command{Origin: o, DeleteSchedule: name})
}
