package api

import (
	"context"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// Maintenance is what an operator does around planned restarts.
type Maintenance interface {
	Cordon(ctx context.Context, o *meta.Origin, c meta.Cordon) error
	// FinishUpgrade raises the cluster's version to that of the release which every node runs, or fails with InUse.
	FinishUpgrade(ctx context.Context, o *meta.Origin) (version base.Version, raised bool, err error)
}

func (s *server) finishUpgrade(c *call) error {
	end := s.beginChange(c, "upgrade finished")
	version, raised, err := s.Cluster.FinishUpgrade(c.ctx(), c.origin())
	if end(raised, err, "cluster_version", version) != nil {
		return err
	}
	return c.reply(http.StatusOK, client.Upgrade{ClusterVersion: int(version), Raised: raised})
}

func (s *server) cordon(c *call) error {
	var req struct {
		For *float64 `json:"for_s"`
	}
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if req.For == nil {
		return base.Errorf(base.BadRequest, `"for_s" must say for how many seconds the node's replicas are kept for it`)
	}
	length, err := input.Seconds("for_s", req.For, 0)
	if err != nil {
		return err
	}
	return s.setCordon(c, "node cordoned", length)
}

func (s *server) uncordon(c *call) error { return s.setCordon(c, "node uncordoned", 0) }

func (s *server) setCordon(c *call, event string, length time.Duration) error {
	id, err := parseNodeID(c.r.PathValue("id"))
	if err != nil {
		return err
	}
	end := s.beginChange(c, event, "target", id, "for_s", length.Seconds())
	return c.replyDone(end(true, s.Cluster.Cordon(c.ctx(), c.origin(id, length.Seconds()), meta.Cordon{Node: id, For: length})))
}
