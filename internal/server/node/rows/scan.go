package rows

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Scan implements [export.Source].
func (s *Service) Scan(ts base.Timestamp, span base.Span, read func(render.Rows) error) error {
	err := render.ErrNotHere
	scan := func(instant ranges.Instant, view statemachine.Scanner) {
		span.End = min(span.End, instant.Span.End)
		err = folder.ErrBadBlock // unless read returns
		err = read(instant.Read(view, span))
	}
	if !s.cfg.Router.ReadAt(ts, span.Start, scan) && s.catchUp(span.Start) {
		s.cfg.Router.ReadAt(ts, span.Start, scan)
	}
	return err
}

// Current implements [export.Source].
func (s *Service) Current(span base.Span, follower ranges.Follower, read func([]base.Extent, render.Rows) error) error {
	err := render.ErrNotHere
	s.cfg.Router.ReadCurrent(span, follower, func(segments []base.Extent, rows *ranges.Reading) {
		err = folder.ErrBadBlock // unless read returns
		err = read(segments, rows)
	})
	return err
}

// catchUpTime is how long a scan waits for an observer that has yet to apply a pin, before another replica is asked instead.
// It is long enough to notice that the observer's source has died, and to fetch from another.
const catchUpTime = 3 * time.Second

// catchUp tries to bring this node's observer of a key up to date, and reports whether the scan should be tried again.
func (s *Service) catchUp(key base.Key) bool {
	if s.cfg.Feed == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), catchUpTime)
	defer cancel()
	return s.cfg.Feed.CatchUp(ctx, key)
}
