package clustertime

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var anHoursLease = &meta.Catalog{Exports: []meta.Export{{ID: "e", Deadline: base.Time(time.Hour)}}}

func leftOfLease(left time.Duration) meta.Remainders {
	return meta.Remainders{{Lease: meta.LeaseID{Export: "e"}, Left: left}}
}

func TestTimersAreReportedUntilTheClusterAgrees(t *testing.T) {
	var timers leaseTimers
	timers.brief(0, anHoursLease, 0)
	must.Equal(t, "while all is well", timers.report(0), nil)
	for now := tickEvery; now < time.Minute; now += tickEvery {
		timers.hear(now, nil)
	}
	must.Equal(t, "with no answer", timers.report(time.Minute), leftOfLease(59*time.Minute))
	timers.brief(time.Minute, anHoursLease, 0)
	must.Equal(t, "after one that leaves the minute out", timers.report(time.Minute), leftOfLease(59*time.Minute))
	timers.brief(time.Minute, anHoursLease, base.Time(time.Minute))
	must.Equal(t, "after one that counts it", timers.report(time.Minute), nil)
	must.Equal(t, "after a leap", timers.report(day), leftOfLease(59*time.Minute-longestStep))
}

func TestAFastClockDisputesNothingWhileItsNodeIsBriefed(t *testing.T) {
	var timers leaseTimers
	for now := tickEvery; now < time.Minute; now += tickEvery {
		timers.brief(2*now, anHoursLease, base.Time(now))
		must.Equal(t, "its report", timers.report(2*now), nil)
	}
}

func TestTimersAreSavedOnlyWhenTheyHaveNews(t *testing.T) {
	var timers leaseTimers
	var saves []meta.Remainders
	run := func(from, to time.Duration, c *meta.Catalog) {
		saves = nil
		for now := from; now < to; now += tickEvery {
			timers.report(now)
			if c != nil {
				timers.brief(now, c, base.Time(now))
			}
			must.Equal(t, "the error", timers.save(now, func(left meta.Remainders) error { saves = append(saves, left); return nil }), nil)
		}
	}
	run(0, time.Minute, anHoursLease)
	must.Equal(t, "while all is well", saves, []meta.Remainders{leftOfLease(time.Hour)})
	run(time.Minute, 2*time.Minute, nil)
	must.Equal(t, "after a minute with no answer", saves[len(saves)-1], leftOfLease(58*time.Minute+tickEvery))
	run(2*time.Minute, 3*time.Minute, &meta.Catalog{})
	must.Equal(t, "once the lease has ended", saves, []meta.Remainders{nil})
}
