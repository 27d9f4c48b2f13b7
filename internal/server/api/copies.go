package api

import (
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/monitoring"
)

func (s *server) listCopies(c *call) error {
	if _, err := c.query(); err != nil {
		return err
	}
	var only *meta.Key
	if c.byPartner() {
		only = c.key
	}
	nights, err := monitoring.Copies(c.ctx(), s.Cluster, c.view, only, time.Now())
	if err != nil {
		return err
	}
	return replyList(s, c, "schedules", nights)
}
