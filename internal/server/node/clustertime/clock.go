// Package clustertime keeps a node's count of the cluster's time between heartbeats, and times the leases
// of exports and snapshots through outages that the meta group could not count.
package clustertime

import (
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// Clock is a node's count of the cluster's time. It runs on [boottime.Now] between heartbeats.
type Clock struct {
	machine boottime.Clock
	last    atomic.Pointer[setting] // nil while it has no idea of the time
}

// NewClock returns a clock that has yet to be told the time.
func NewClock(machine boottime.Clock) *Clock { return &Clock{machine: machine} }

// setting is how the clock was last set.
type setting struct {
	offset base.Time
	losses uint32          // see [meta.Catalog.Losses]
	told   base.Time       // by the meta leader, or zero if the count is from before the process started
	walls  meta.WallClocks // as they were then
}

func (c *Clock) setting() setting {
	if s := c.last.Load(); s != nil {
		return *s
	}
	return setting{}
}

// Now returns the cluster's time.
func (c *Clock) Now() base.Time { return c.setting().offset.Add(c.machine.Now()) }

// Hear takes in a briefing's time, which the leader read at some moment of a round trip that has just ended.
// A clock that fits that is left alone, since an answer that was slow to come would otherwise set it back.
func (c *Clock) Hear(b *control.Briefing, roundTrip time.Duration) {
	now := b.Clock
	if s := c.setting(); s.told != 0 && s.losses == b.Losses {
		now = min(max(c.Now(), b.Clock), b.Clock.Add(roundTrip))
	}
	c.last.Store(&setting{now.Add(-c.machine.Now()), b.Losses, b.Clock, b.Walls})
}

// Stamp returns the time to send to ranges. logged is a time that is known to have passed.
//
// Ranges drop outcomes by it, and the others may have left out an outage that this node has counted through. So it stops soon after the last time that the node was told.
func (c *Clock) Stamp(logged base.Time) base.Time {
	return max(min(c.Now(), c.setting().told.Add(control.ViewTime)), logged)
}

// Reckoning returns what a heartbeat says of the time.
func (c *Clock) Reckoning() control.Reckoning {
	s := c.last.Load()
	if s == nil {
		return control.Reckoning{}
	}
	return control.Reckoning{Time: s.offset.Add(c.machine.Now()), Losses: s.losses, Running: s.told != 0}
}

// Resume goes on with the count of an earlier process, if the machine has kept running since.
func (c *Clock) Resume(last folder.Boot) {
	if last.ID != "" && last.ID == c.machine.Boot() {
		c.last.Store(&setting{offset: last.Began.Add(c.machine.Uptime() - c.machine.Now()), losses: last.Era})
	}
}

// Boot returns the machine's present run, or nothing if the clock has not been set.
func (c *Clock) Boot() folder.Boot {
	r := c.Reckoning()
	if r.Time == 0 {
		return folder.Boot{}
	}
	return folder.Boot{ID: c.machine.Boot(), Began: r.Time.Add(-c.machine.Uptime()), Era: r.Losses}
}

// secretGrace is how long a node waits to be told that a secret has ended.
const secretGrace = time.Second

// MayHaveExpired reports whether a key's secret may have ended without the node's hearing of that. It counts on from the voters' clocks, since its own may be wrong.
func (c *Clock) MayHaveExpired(key *meta.Key) bool {
	if key.ExpiresAt.IsZero() && len(key.OldSecrets) == 0 {
		return false
	}
	s := c.setting()
	now := s.offset.Add(c.machine.Now())
	unbriefed := now.Sub(s.told)
	if unbriefed > secretGrace {
		return s.walls.Passed().IsZero() || key.SecretMayEndBy(now, s.walls, unbriefed)
	}
	return key.SecretMayEndBy(now.Add(-secretGrace), s.walls, unbriefed-secretGrace) // a meta leader that cannot log, or cannot tell, still briefs
}

// UpToNow returns a view that serves no export past its lease, even if the meta group is slow to end it.
func (c *Clock) UpToNow(view *meta.View) *meta.View {
	if s := c.setting(); s.told != 0 {
		return view.At(c.Now(), s.walls)
	}
	return view
}
