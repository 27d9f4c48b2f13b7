package node

import (
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// clock is a node's copy of the cluster's time. It runs on [boottime.Now] between heartbeats.
type clock struct {
	machine boottime.Clock
	offset  atomic.Int64
	known   atomic.Bool
	counted atomic.Bool  // it has been told the time since the process started
	told    atomic.Int64 // the time that it was last told
	leapt   atomic.Int64 // the time that it was told when it last passed over some that it had not counted, or had counted alone
}

// aloneAfter is how far a node may count beyond the time that it was told, before that is taken for a leap. Meanwhile the others may have
// left an outage out of the cluster's time, and recorded outcomes by that. It is within the margin for which ranges keep those.
const aloneAfter = base.ClockSkew

func (c *clock) hasCountedAlone(now base.Time) bool {
	return now.Sub(base.Time(c.told.Load())) > aloneAfter
}

func (c *clock) now() base.Time { return base.Time(c.offset.Load()).Add(c.machine.Now()) }

func (c *clock) set(now base.Time) {
	c.offset.Store(int64(now.Add(-c.machine.Now())))
	c.known.Store(true)
}

// hear takes in a time that the leader read at some moment of a round trip that has just ended.
// A clock that fits that is left alone, since an answer that was slow to come would otherwise set it back.
func (c *clock) hear(told base.Time, roundTrip time.Duration) {
	now := told
	if c.counted.Load() {
		now = min(max(c.now(), told), told.Add(roundTrip))
	}
	if !c.counted.Load() || now.Sub(c.now()) > meta.Agreement || c.hasCountedAlone(told) {
		c.leapt.Store(int64(now)) // first, so that nobody has the new time without this
	}
	c.told.Store(int64(told))
	c.set(now)
	c.counted.Store(true)
}

// stamp returns the time to send some commands with, and tells them if it has leapt lately. logged is a time that is known to have passed.
func (c *clock) stamp(commands []ranges.Command, logged base.Time) base.Time {
	counted, own := c.counted.Load(), c.now()
	now := max(own, logged)
	leapt := now
	if counted && now.Sub(own) <= meta.Agreement && !c.hasCountedAlone(now) {
		leapt = base.Time(c.leapt.Load())
	}
	for i := range commands {
		commands[i].KeepUntil = ranges.KeepUntil(now, leapt)
	}
	return now
}

func (c *clock) reckoning() control.Reckoning {
	if !c.known.Load() {
		return control.Reckoning{}
	}
	return control.Reckoning{Time: c.now(), Counted: c.counted.Load()}
}

// resume guesses the cluster's time after a restart. This is the only place where the
// wall clock counts, and a new meta leader goes by one node's guess only if the cluster has no other node.
//
// If the machine has kept running, its uptime shows the least time that has passed, whatever the wall clock says.
// That is no upper bound, since a virtual machine may have been frozen.
func (c *clock) resume(epoch time.Time, last folder.Boot) {
	if epoch.IsZero() {
		return
	}
	guess := base.Time(c.machine.Wall().Sub(epoch))
	if last.ID != "" && last.ID == c.machine.Boot() {
		guess = max(guess, last.Began.Add(c.machine.Uptime()))
	}
	c.set(guess)
}

// boot returns the machine's present run.
func (c *clock) boot() folder.Boot {
	return folder.Boot{ID: c.machine.Boot(), Began: c.now().Add(-c.machine.Uptime())}
}

// epoch returns when the cluster's time began, by the wall clock as it is now.
func (c *clock) epoch() time.Time {
	return c.machine.Wall().Round(0).Add(-time.Duration(c.now())).UTC()
}
