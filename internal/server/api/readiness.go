package api

import (
	"net/http"

	"github.com/quarrytide/tidemark/internal/base"
)

// health says whether the node can serve at all.
func (s *server) health(c *call) (err error) {
	c.view, err = s.Cluster.View()
	if err != nil {
		return err
	}
	s.sayIfSlow(c)
	return c.reply(http.StatusOK, map[string]string{"status": "ok"})
}

// readiness says whether the node should be sent new calls. One that should not still serves those that it has.
// With drain=404 it says so by that status, at which HAProxy sends a server nothing new, but keeps its connections.
func (s *server) readiness(c *call) error {
	code := base.Unavailable
	switch drain := c.r.URL.Query().Get("drain"); drain {
	case "404":
		code = base.NotFound
	case "", "503":
	default:
		return base.Errorf(base.BadRequest, "drain must be 404 or 503, not %.20q", drain)
	}
	view, err := s.Cluster.View()
	switch {
	case err != nil:
		return err
	case view.IsSlow(s.Cluster.Self()):
		return base.Errorf(code, "this node is far slower than the others")
	case !s.Cluster.ReachesMetaGroup():
		return base.Errorf(code, "this node cannot reach a majority of the meta group")
	}
	return s.health(c)
}

// sayIfSlow tells a client to take elsewhere the calls that any node can serve.
func (s *server) sayIfSlow(c *call) {
	if c.view != nil && c.view.IsSlow(s.Cluster.Self()) {
		c.w.Header().Set(base.SlowHeader, "true")
	}
}
