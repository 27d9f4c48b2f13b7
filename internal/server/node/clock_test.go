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
	for told := hour; told <= 2*hour; told = told.Add(control.ViewTime) {
		c.set(told) // as if it had counted
		c.hear(told, time.Second)
	}
	must.Equal(t, "an hour later", keeps(), 0)
	logged = 3 * hour
	must.Equal(t, "when only a batch of timestamps has brought a later time", keeps(), 12*time.Minute)
	c.hear(3*hour, 0)
	must.Equal(t, "after a leap that other nodes made", keeps(), 12*time.Minute)
}

// The others may have left out an outage that this node has counted through. Its time is then a leap for the ranges, though not for itself.
func TestCommandsKeepOutcomesAfterTheirNodeHasCountedAlone(t *testing.T) {
	const began, woke = base.Time(time.Hour), base.Time(2 * time.Hour)
	for name, hear := range map[string]func(*clock){
		"before it is told the time":         func(*clock) {},
		"after an answer from before":        func(c *clock) { c.hear(began, woke.Sub(began)) },
		"once the cluster follows its count": func(c *clock) { c.hear(woke, time.Second) },
	} {
		var c clock
		for told := began.Add(-30 * time.Minute); told <= began; told = told.Add(time.Second) {
			c.set(told)
			c.hear(told, 0)
		}
		c.set(woke)
		hear(&c)
		commands := make([]ranges.Command, 1)
		now := c.stamp(commands, began)
		must.Equal(t, name, max(commands[0].KeepUntil.Sub(now), 0).Round(time.Minute), 12*time.Minute)
	}
}
