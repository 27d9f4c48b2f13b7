package api

import "github.com/quarrytide/tidemark/internal/server/logging"

// audit logs who did something that changes access to data.
func (s *server) audit(c *call, what string, details ...any) {
	who := []any{"from", c.r.RemoteAddr}
	if c.key != nil {
		who = append(who, "by", c.key.Name)
	}
	logging.Audit(s.Logger, what, append(who, details...)...)
}
