package node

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
