package api

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/logging"
)

// audit logs who did something that changes access to data.
func (s *server) audit(c *call, what string, details ...any) {
	who := []any{"from", c.r.RemoteAddr}
	if c.key != nil {
		who = append(who, "by", c.key.Name)
	}
	logging.Audit(s.Logger, what, append(who, details...)...)
}

// auditChange logs a change that was made, or may have been. It returns err, which is the change's.
func (s *server) auditChange(c *call, made bool, err error, what string, details ...any) error {
	switch {
	case base.CodeOf(err) == base.OutcomeUnknown:
		s.audit(c, what, append(details, "outcome", "unknown")...)
	case err == nil && made:
		s.audit(c, what, details...)
	}
	return err
}
