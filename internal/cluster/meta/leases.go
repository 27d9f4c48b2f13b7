package meta

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A lease ends when the cluster's time reaches its Deadline. That time counts only what nodes have counted, so it may leave an outage out.
// A lease that has crossed such a [Gap] therefore also goes by the wall clocks of the meta group's voters. It is served only
// while most of those are before its ExpiresAt, ends once most are past it, and otherwise is neither served nor ended.
// If no majority agreed when it was granted, it goes by [Expiries]. Before version 5 it had two expiries, a Leeway apart, and is served by either.
// A node that has run through the outage also brings the Deadline forward: see [Timers].

// Gap says what a new leader knows of the time since the last one.
type Gap uint8

const (
	// NoGap means that most voters have kept running, and their counts agree.
	NoGap Gap = iota
	// PartlyCounted means that the time goes on from a count which may be short, as that of a machine that was frozen is.
	PartlyCounted
	// Uncounted means that the time goes on from the log, or from a count that is known to be short, in a new [Era].
	Uncounted
)

const (
	// Agreement is how close two counts of the cluster's time must be for both to be taken as right.
	Agreement = time.Second
	// goneBack is how much more of a lease a wall clock may leave than the cluster's time does, before that clock is known to be wrong.
	goneBack = time.Minute
	// lapseSlack is how long the end of a lease may take to be logged, and to reach a node.
	lapseSlack = 2 * time.Second
)

// crossGap takes in a term's gap, once.
func (m *Machine) crossGap(term uint64, gap Gap) {
	if gap == NoGap || term <= m.GapTerm {
		return
	}
	m.GapTerm = term
	if gap == Uncounted {
		m.Catalog.Era = Era{m.Catalog.Era.Number + 1, m.Now}
	}
	for i := range m.Catalog.Exports {
		if e := &m.Catalog.Exports[i]; e.Ended == "" {
			e.CrossedGap = true
		}
	}
	for i := range m.Catalog.Snapshots {
		m.Catalog.Snapshots[i].CrossedGap = true
	}
	m.changeOldSecrets(func(s *OldSecret) bool {
		s.CrossedGap = true
		return m.Format >= ExpiriesSince
	})
	m.changed()
}

// expireByWall ends the leases that have crossed a gap, and whose expiry most voters' wall clocks have passed. passed may be zero.
func (m *Machine) expireByWall(passed time.Time) {
	if passed.IsZero() {
		return
	}
	m.endSnapshots(base.EndLease, func(s Snapshot) bool { return s.CrossedGap && m.hasPassed(s.ExpiresAt.Add(s.Leeway), s.Expiries) })
	m.endExports(base.EndLease, func(e Export) bool { return e.CrossedGap && m.hasPassed(e.ExpiresAt.Add(e.Leeway), e.Expiries) })
}

// WallClocks are the times of day of the meta group's voters, at one moment.
type WallClocks struct {
	Readings []time.Time // of those that have been heard, earliest first
	Voters   int
	Nodes    []base.NodeID `msg:",omitempty" since:"5"` // whose each reading is
}

// Passed returns the latest time that most of the clocks have reached, or zero if too few have been heard.
func (w WallClocks) Passed() time.Time {
	if i := len(w.Readings) - w.Voters/2 - 1; i >= 0 {
		return w.Readings[i]
	}
	return time.Time{}
}

// mayHavePassed returns the latest time that most of the clocks may have reached, or zero if none has been heard.
func (w WallClocks) mayHavePassed() time.Time {
	if len(w.Readings) == 0 {
		return time.Time{}
	}
	return w.Readings[min(w.Voters/2, len(w.Readings)-1)]
}

// allow reports whether most of the clocks are before an expiry, of which the cluster's time leaves so much. One that has gone back does not count.
func (w WallClocks) allow(expiry time.Time, left time.Duration) bool {
	before := 0
	for _, reading := range w.Readings {
		if byWall := expiry.Sub(reading); byWall > 0 && byWall <= left+goneBack {
			before++
		}
	}
	return before > w.Voters/2
}

// LapsesBy reports whether an export is still active although its lease may have run out.
func (e *Export) LapsesBy(now base.Time, walls WallClocks) bool {
	switch left := e.Deadline.Sub(now); {
	case e.Ended != "":
		return false
	case left <= -lapseSlack:
		return true
	case len(e.Expiries) > 0:
		return e.CrossedGap && !e.Expiries.allow(walls, 0, left)
	default:
		return e.CrossedGap && !walls.allow(e.ExpiresAt, left) && !walls.allow(e.ExpiresAt.Add(e.Leeway), left)
	}
}

// LeaseLeft returns how long an export has before it ends.
func (e *Export) LeaseLeft(now base.Time, walls WallClocks) time.Duration {
	if e.CrossedGap {
		return min(e.Deadline.Sub(now), e.ExpiresAt.Add(e.Leeway).Sub(walls.Passed()))
	}
	return e.Deadline.Sub(now)
}

// At returns a view in which just the exports whose leases may have run out have lapsed. It may be v itself.
func (v *View) At(now base.Time, walls WallClocks) *View {
	if !slices.ContainsFunc(v.Exports, func(e Export) bool { return e.Lapsed != e.LapsesBy(now, walls) }) {
		return v
	}
	next := *v
	next.Exports = slices.Clone(v.Exports)
	for i := range next.Exports {
		next.Exports[i].Lapsed = next.Exports[i].LapsesBy(now, walls)
	}
	return &next
}

// StillPreparing returns the error for asking too soon.
func (e *Export) StillPreparing() error {
	return base.Errorf(base.Unavailable, "export %s is still preparing: ask again once it is active", e.ID)
}

// Refusal returns why an export may not be served, or nil. A part may be served as soon as it is listed.
func (e *Export) Refusal() error {
	switch {
	case e.Ended != "":
		return base.Expired(e.Ended)
	case e.Unmeasured():
		return e.StillPreparing()
	case e.Lapsed && e.CrossedGap:
		return base.Errorf(base.Unavailable, "the lease of export %s may have run out in an outage, and the nodes' wall clocks do not agree on that: ask again", e.ID)
	case e.Lapsed:
		return base.Errorf(base.Unavailable, "the lease of export %s may have run out, and the cluster has yet to settle that: ask again", e.ID)
	}
	return nil
}
