package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// Upgrade is the outcome of [Client.FinishUpgrade].
type Upgrade struct {
	ClusterVersion int  `json:"cluster_version"`
	Raised         bool `json:"raised"` // false if the cluster had that version already
}

// FinishUpgrade turns on the formats of the release that every node runs. From then on no node can go back to an earlier one.
// It fails with [InUse] while a node is down, or runs an earlier release than another.
func (c *Client) FinishUpgrade(ctx context.Context) (Upgrade, error) {
	return exchange[Upgrade](ctx, c, call{method: http.MethodPost, path: "/v1/upgrade/finish", effect: idempotent, admin: true}, nil)
}

// CordonNode begins moving a node's leaderships away, and keeps its replicas for it for some time, even while it is down. It replaces any earlier cordon.
func (c *Client) CordonNode(ctx context.Context, id uint32, length time.Duration) error {
	body := fmt.Appendf(nil, `{"for_s":%g}`, length.Seconds())
	_, err := c.do(ctx, &call{method: http.MethodPost, path: fmt.Sprintf("/v1/nodes/%d/cordon", id), body: body, effect: idempotent, admin: true})
	return err
}

// UncordonNode ends a node's cordon, if it has one.
func (c *Client) UncordonNode(ctx context.Context, id uint32) error {
	_, err := c.do(ctx, &call{method: http.MethodPost, path: fmt.Sprintf("/v1/nodes/%d/uncordon", id), effect: idempotent, admin: true})
	return err
}
