package node

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestASlowAnswerDoesNotSetTheClockBack(t *testing.T) {
	const day = 24 * time.Hour
	var c clock
	days := func() time.Duration { return time.Duration(c.now()).Round(day) / day }
	must.Equal(t, "a new node's reckoning", c.reckoning(), control.Reckoning{})
	c.resume(time.Now().Add(-50*day), folder.Boot{})
	must.Equal(t, "a guess is a count", c.reckoning().Counted, false)
	c.hear(base.Time(10*day), 100*day)
	must.Equal(t, "a guess gives way", days(), 10)
	c.hear(base.Time(8*day), 5*day)
	must.Equal(t, "a count that fits stays", days(), 10)
	c.hear(base.Time(8*day), day)
	must.Equal(t, "one that is ahead comes back", days(), 9)
	c.hear(base.Time(12*day), day)
	must.Equal(t, "one that is behind goes on", days(), 12)
}

func TestUptimeIsTheLeastTimeThatARestartCanHaveTaken(t *testing.T) {
	const day = 24 * time.Hour
	var before clock
	before.set(base.Time(10 * day))
	same, other := before.boot(), before.boot()
	other.ID = "another"
	guess := func(byWall time.Duration, last folder.Boot) time.Duration {
		var c clock
		c.resume(time.Now().Add(-byWall), last)
		return time.Duration(c.now()).Round(day) / day
	}
	must.Equal(t, "with a wall clock that is behind", guess(5*day, same), 10)
	must.Equal(t, "after a freeze that only the wall clock shows", guess(20*day, same), 20)
	must.Equal(t, "on a machine that has started again", guess(5*day, other), 5)
}

func TestCommandsKeepOutcomesForAWhileAfterTheClockLeaps(t *testing.T) {
	const hour = base.Time(time.Hour)
	var c clock
	var logged base.Time
	keeps := func() time.Duration {
		commands := make([]ranges.Command, 1)
		now := c.stamp(commands, logged)
		return max(commands[0].KeepUntil.Sub(now), 0).Round(time.Minute)
	}
	c.resume(time.Now().Add(-time.Hour), folder.Boot{})
	must.Equal(t, "by a guess", keeps(), 12*time.Minute)
	c.hear(hour, 0)
	must.Equal(t, "once the guess is the cluster's time", keeps(), 12*time.Minute)
	c.set(2 * hour) // as if it had counted
	c.hear(2*hour, time.Second)
	must.Equal(t, "an hour later", keeps(), 0)
	logged = 3 * hour
	must.Equal(t, "when only a batch of timestamps has brought a later time", keeps(), 12*time.Minute)
	c.hear(3*hour, 0)
	must.Equal(t, "after a leap that other nodes made", keeps(), 12*time.Minute)
}
