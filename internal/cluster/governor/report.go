package governor

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A report covers reportPeriods, and its baseline is the median of the last baselineReports without background work.
const reportPeriods, baselineReports = 20, 4

// Report describes the last two seconds.
type Report struct {
	// ReadP99 is the tail of a point read as the node can see it: waking up, and then the handler.
	ReadP99     time.Duration
	BaselineP99 time.Duration // the same, when no background work last ran
	// Stall is the mean wait of a request for its handler, and Sync the median sync of the log.
	// Each is the lower of this report's and the last one's, so that one bad moment does not show.
	// Each is at least what [stoppages] have cost a request, up to the moment at which the report is read.
	Stall, Sync time.Duration
	Stolen      float64 // the part of the CPU time that the machine wanted, and its host withheld
	Share       float64 // the cores that background work may use; negative for no limit
	Used        float64
	Crowded     bool // live traffic has held background work near the lowest pace for crowdedPeriods
	Saturated   bool // background work uses its share
	DiskBound   bool // a queue at the disk is what set the pace
}

// reporter gathers periods into reports.
type reporter struct {
	wakes, reads, syncs []time.Duration
	stall, sync         time.Duration // in the last report's periods
	used                float64
	periods             int
	baselines           []time.Duration
}

func (r *reporter) add(taken [signals][]time.Duration, used float64) (report Report, ready bool) {
	r.wakes, r.reads = append(r.wakes, taken[Wake]...), append(r.reads, taken[Read]...)
	r.syncs = append(r.syncs, taken[Sync]...)
	r.used += used / reportPeriods
	r.periods++
	if r.periods < reportPeriods {
		return report, false
	}
	report.Used = r.used
	if len(r.reads) > 0 {
		report.ReadP99 = base.Quantile(r.wakes, 0.99) + base.Quantile(r.reads, 0.99)
		if r.used < minPace/2 {
			r.baselines = base.KeepLast(r.baselines, baselineReports, report.ReadP99)
		}
	}
	report.BaselineP99 = base.Quantile(r.baselines, 0.5)
	var stall time.Duration
	for _, wake := range r.wakes {
		stall += wake / time.Duration(len(r.wakes))
	}
	sync := base.Quantile(r.syncs, 0.5)
	report.Stall, report.Sync = min(stall, r.stall), min(sync, r.sync)
	r.stall, r.sync, r.syncs = stall, sync, r.syncs[:0]
	r.wakes, r.reads, r.used, r.periods = r.wakes[:0], r.reads[:0], 0, 0
	return report, true
}
