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

// beginChange logs an admin's change before it is asked for, so that there is a line even if this node dies. end logs how it went,
// with any more details, and returns err, which is the change's.
func (s *server) beginChange(c *call, what string, details ...any) (end func(made bool, err error, more ...any) error) {
	named := append([]any{"change", what}, details...)
	s.audit(c, "change begun", named...)
	return func(made bool, err error, more ...any) error {
		s.tellTime(c) // again, or a request that is dated by this answer would seem to have been sent before the change
		if code := base.CodeOf(err); code != base.OutcomeUnknown && (err != nil && code != base.Pending || !made) {
			s.audit(c, "change not made", append(named, "code", code)...)
		}
		return s.auditChange(c, made, err, what, append(details, more...)...)
	}
}

// auditChange logs a change that was made, or may have been. It returns err, which is the change's.
func (s *server) auditChange(c *call, made bool, err error, what string, details ...any) error {
	switch {
	case base.CodeOf(err) == base.OutcomeUnknown:
		s.audit(c, what, append(details, "outcome", "unknown")...)
	case base.CodeOf(err) == base.Pending && made:
		s.audit(c, what, append(details, "outcome", "pending")...)
	case err == nil && made:
		s.audit(c, what, details...)
	}
	return err
}
