package follow

// This file decides on which side of a scheduled time a transaction lies. It has no I/O and no clock.

import (
	"time"

	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

// cutoff is a scheduled time, or none, with what is known of where the log ended then. Only that places a transaction which has no time.
type cutoff struct {
	time time.Time
	// The log ended at or after from, and at or before to, which is zero until it is known.
	from, to changes.LSN
	// passed says that a later transaction may have been applied before the follower knew of the time.
	passed bool
}

// movedTo returns the cutoff of another time, given when the applied transactions that have no time had committed at the latest.
func (c cutoff) movedTo(due, undatedUntil time.Time) cutoff {
	switch {
	case due.Equal(c.time):
		return c
	case !c.time.IsZero() && !c.passed && due.After(c.time):
		return cutoff{time: due, from: c.from}
	}
	return cutoff{time: due, passed: undatedUntil.After(due)}
}

// narrow takes where the log ended on each side of the time. Either may be zero.
func (c *cutoff) narrow(from, to changes.LSN) {
	c.from = max(c.from, from)
	if to != 0 && (c.to == 0 || to < c.to) {
		c.to = to
	}
}

// takeProbe narrows it by a look at the server.
func (c *cutoff) takeProbe(p upstream.Probe) {
	switch {
	case c.time.IsZero():
	case !p.Until.After(c.time):
		c.narrow(p.Logged, 0)
	case p.Time.After(c.time):
		c.narrow(0, p.Logged)
	}
}

// takePieces narrows it by the transactions that have a time, as far as the first that is later.
func (c *cutoff) takePieces(pieces []changes.Piece) {
	for i := 0; i < len(pieces) && !c.time.IsZero() && !c.precedes(&pieces[i]); i++ {
		if !pieces[i].Time.IsZero() {
			c.narrow(pieces[i].Reach, 0)
		}
	}
}

// precedes reports whether a piece is known to have committed after the time.
func (c cutoff) precedes(p *changes.Piece) bool {
	return !c.time.IsZero() && (p.Time.After(c.time) || p.IsUndated() && c.to != 0 && p.Reach > c.to)
}

// cannotPlace reports whether a piece may have committed on either side of the time.
func (c cutoff) cannotPlace(p changes.Piece) bool {
	return !c.time.IsZero() && p.IsUndated() && p.Reach > c.from
}
