package clustertime

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const day = 24 * time.Hour

func days(t base.Time) int { return int(time.Duration(t).Round(day) / day) }

func (c *Clock) hearDays(told, roundTrip time.Duration, losses uint32) {
	c.Hear(&control.Briefing{Clock: base.Time(told * day), Losses: losses}, roundTrip*day)
}

func TestASlowAnswerDoesNotSetTheClockBack(t *testing.T) {
	var c Clock
	must.Equal(t, "a new node's reckoning", c.Reckoning(), control.Reckoning{})
	c.hearDays(10, 100, 0)
	must.Equal(t, "the first time is taken", days(c.Now()), 10)
	c.hearDays(8, 5, 0)
	must.Equal(t, "a count that fits stays", days(c.Now()), 10)
	c.hearDays(8, 1, 0)
	must.Equal(t, "one that is ahead comes back", days(c.Now()), 9)
	c.hearDays(12, 1, 0)
	must.Equal(t, "one that is behind goes on", days(c.Now()), 12)
	c.hearDays(11, 5, 1)
	must.Equal(t, "one from an earlier era gives way", days(c.Now()), 11)
}

func TestACountOutlastsItsProcessButNotItsMachinesRun(t *testing.T) {
	var before, restarted, rebooted Clock
	before.hearDays(10, 0, 3)
	run := before.Boot()
	restarted.Resume(run)
	r := restarted.Reckoning()
	must.Equal(t, "after a restart", []any{days(r.Time), r.Losses, r.Running}, []any{10, uint32(3), false})
	run.ID = "another"
	rebooted.Resume(run)
	must.Equal(t, "on a machine that has started again", rebooted.Reckoning(), control.Reckoning{})
}

// The others may have left out an outage that this node has counted through.
func TestRangesAreNotSentATimeThatANodeHasCountedAlone(t *testing.T) {
	var c Clock
	c.hearDays(10, 0, 0)
	c.hearDays(1, 9, 0) // an answer from before a long pause
	must.Equal(t, "its own count", days(c.Now()), 10)
	must.Equal(t, "what it sends", c.Stamp(0), base.Time(day+control.ViewTime))
	must.Equal(t, "once a batch of timestamps has brought a later time", c.Stamp(base.Time(2*day)), base.Time(2*day))
}
