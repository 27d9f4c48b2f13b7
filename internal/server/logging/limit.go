// Package logging writes the audit trail, and keeps a recurring fault from flooding the rest of the log.
package logging

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// One place in the code may log a burst of warnings or errors, enough for one about each node, and then a trickle.
const (
	logBurst = 100
	logEvery = 5 * time.Second
)

// limitedLog keeps a fault that recurs from flooding the log, and so from filling the disk.
// It drops nothing below the level of a warning, where the audit log is.
type limitedLog struct {
	slog.Handler
	sites *logSites // shared with the handlers derived from this one
}

type logSites struct {
	mu   sync.Mutex
	byPC map[uintptr]*logSite
}

type logSite struct {
	limiter    *rate.Limiter
	suppressed int // since its last line
}

// Limit returns a logger that limits how often each place in the code may log a warning or an error.
func Limit(log *slog.Logger) *slog.Logger {
	return slog.New(limitedLog{log.Handler(), &logSites{byPC: map[uintptr]*logSite{}}})
}

func (l limitedLog) Handle(ctx context.Context, r slog.Record) error {
	if r.Level >= slog.LevelWarn {
		suppressed, admitted := l.sites.admit(r)
		if !admitted {
			return nil
		}
		if suppressed > 0 {
			r = r.Clone()
			r.AddAttrs(slog.Int("suppressed", suppressed))
		}
	}
	return l.Handler.Handle(ctx, r)
}

func (l limitedLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limitedLog{l.Handler.WithAttrs(attrs), l.sites}
}

func (l limitedLog) WithGroup(name string) slog.Handler {
	return limitedLog{l.Handler.WithGroup(name), l.sites}
}

// admit says whether a record may be logged, and if so how many from the same place were dropped before it.
func (s *logSites) admit(r slog.Record) (suppressed int, admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	site := s.byPC[r.PC]
	if site == nil {
		site = &logSite{limiter: rate.NewLimiter(rate.Every(logEvery), logBurst)}
		s.byPC[r.PC] = site
	}
	if !site.limiter.AllowN(r.Time, 1) {
		site.suppressed++
		return 0, false
	}
	suppressed, site.suppressed = site.suppressed, 0
	return suppressed, true
}
