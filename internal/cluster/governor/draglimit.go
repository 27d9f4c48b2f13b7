package governor

import (
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// The disk is judged by its median sync over dragPeriods. Its usual level is the median of the last usualStretches without background work.
	dragPeriods, usualStretches = 10, 30
	// Work may make that sync this many times as long. The tail of the reads grows faster than the median does.
	mostDrag = 1.25
	// If the disk stays slow for blameStretches at the lowest limit, something else has slowed it. Work may then add only addedDrag to that.
	blameStretches, addedDrag = 3, 1.1
)

// dragLimit holds back work that reads from a disk which live reads use too.
// A quick disk never shows the queue that [ioLimit] waits for. It only gets slower, by less than its own hiccups, as it is given more to do.
type dragLimit struct {
	limit    float64 // cores; infinite while work does not slow the disk
	usual    []time.Duration
	blamed   int           // slow stretches in a row at the lowest limit
	excused  time.Duration // the level that the lowest limit did not cure
	underWay stretch
}

// stretch sums up to dragPeriods of observations.
type stretch struct {
	periods   int
	used      float64
	readsDisk bool
	syncs     []time.Duration
}

func newDragLimit() dragLimit { return dragLimit{limit: math.Inf(1)} }

func (d *dragLimit) note(o observation) {
	s := &d.underWay
	s.used, s.readsDisk = s.used+o.used/dragPeriods, s.readsDisk || o.readsDisk
	if o.medianSync > 0 {
		s.syncs = append(s.syncs, o.medianSync)
	}
	if s.periods++; s.periods == dragPeriods {
		d.judge(*s)
		*s = stretch{syncs: s.syncs[:0]}
	}
}

func (d *dragLimit) judge(s stretch) {
	sync, resting := base.Quantile(s.syncs, 0.5), s.used <= quietUse
	if resting && sync > 0 {
		d.usual = base.KeepLast(d.usual, usualStretches, sync)
	}
	allowed := mostDrag * float64(base.Quantile(d.usual, 0.5))
	if float64(sync) <= allowed {
		d.excused = 0
	}
	slow := allowed > 0 && float64(sync) > max(allowed, addedDrag*float64(d.excused))
	switch {
	case !slow || resting || !s.readsDisk:
		if d.limit, d.blamed = d.limit*quickGrowth, 0; d.limit > boundless {
			d.limit = math.Inf(1)
		}
	case d.limit > minCPULimit:
		d.limit = max(backOff*min(d.limit, s.used), minCPULimit)
	default:
		if d.blamed++; d.blamed >= blameStretches {
			d.excused = sync
		}
	}
}
