package governor

import (
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// firstIOLimit is 10 MB/s of sending, which a link of 100 Mbit/s can carry.
	firstIOLimit = 0.02
	// boundless is more cores than background work ever takes.
	boundless = 64

	// A signal's usual level is a high quantile of the last periods with next to no background work,
	// so that the node's own hiccups are not blamed on that work.
	quietUse                   = 2 * minPace
	usualPeriods, learnPeriods = 300, 4
	usualQuantile              = 0.9
	// A period shows a queue if a signal is this far above its usual level.
	queueFactor, queueMargin = 1.5, time.Millisecond
	// A request waits for the CPU about this many times, which is no fault of the link or the disk.
	cpuWaits = 2
	// The limit falls after queuePeriods in a row have shown a queue. The queue is then given drainPeriods to drain.
	queuePeriods, drainPeriods = 2, 3
	// A link that has stalled causes a few refusals, so they count only once they have lasted.
	refusalPeriods = 5
	backOff        = 0.6

	// The limit grows by these factors in a second. It grows slowly near the pace that last made a queue,
	// so that the next one is short when it is noticed.
	quickGrowth, slowGrowth = 1.25, 1.02
	nearBelow, nearAbove    = 0.55, 1.2
	// Two paces count as the same if the lower is at least this part of the higher.
	samePace = 0.9
)

// ioLimit keeps background work below what the node's link and disk can carry.
// A link or a disk shows no extra latency until it is full, so the limit rises until a queue appears, and then backs off.
type ioLimit struct {
	limit    float64 // cores; infinite until a queue has been seen, on a node without a link
	fullAt   float64 // the pace that last made a queue
	queuedAt float64 // a lower pace at which a queue has appeared once since; it becomes fullAt if that happens again
	loopback bool    // the node has no link
	lastUsed float64 // the limit when work last used it up
	used     float64 // a moving average
	usual    [signals][]time.Duration
	queued   int  // periods in a row that showed a queue; negative while one drains
	refusals int  // periods in a row in which writes were refused
	falling  bool // no period has been free of a queue since the limit was lowered
	atDisk   bool // the last queue showed in syncs of the log

	unprovoked alarms // in periods with next to no background work
}

// alarms remembers whether the last usualPeriods that it was given had a queue that would lower the limit.
type alarms struct {
	inARow int
	left   int // periods until the last one is forgotten
}

func (a *alarms) note(slow bool) {
	a.inARow++
	if !slow {
		a.inARow = 0
	}
	a.left = max(a.left-1, 0)
	if a.inARow >= queuePeriods {
		a.left = usualPeriods
	}
}

func (a *alarms) isRecent() bool { return a.left > 0 }

func newIOLimit(loopback bool) ioLimit {
	if loopback {
		return ioLimit{limit: math.Inf(1), loopback: true}
	}
	return ioLimit{limit: firstIOLimit, lastUsed: firstIOLimit}
}

func (l *ioLimit) knowsUsual() bool { return len(l.usual[Wake]) >= learnPeriods }

// starves reports whether the limit holds work near the lowest pace.
func (l *ioLimit) starves(used float64) bool { return l.limit <= 2*minPace && used >= fullUse*l.limit }

// note takes a period. coresFull says that the machine has next to no idle time even without background work.
func (l *ioLimit) note(o observation, coresFull bool) {
	l.used += (o.used - l.used) / 3
	l.refusals++
	if !o.refusing {
		l.refusals = 0
	}
	slow := l.knowsUsual() && l.showsQueue(o)
	harm := slow || l.refusals >= refusalPeriods
	if max(o.used, l.used) <= quietUse {
		l.unprovoked.note(slow)
	}
	for i, latency := range o.latency {
		if latency > 0 && o.used <= quietUse {
			l.usual[i] = base.KeepLast(l.usual[i], usualPeriods, latency)
		}
	}
	switch {
	case l.queued < 0:
		l.queued++
	case harm && o.used > 0:
		l.queued++
		if l.queued >= queuePeriods {
			l.lower()
			l.atDisk = l.slowed(Sync, o)
		}
	default:
		l.queued, l.falling = 0, false
		// A limit that is not used grows back, or else each false alarm during light work would lower it for good.
		// It does not pass what heavier work has shown of the link.
		switch grown := l.limit * math.Pow(l.growth(coresFull), period.Seconds()); {
		case l.used >= fullUse*l.limit:
			l.limit = grown
		case !harm && l.loopback:
			l.limit *= math.Pow(quickGrowth, period.Seconds())
			if l.limit > boundless {
				l.limit, l.fullAt, l.queuedAt = math.Inf(1), 0, 0
			}
		case !harm:
			l.limit = max(l.limit, min(grown, l.lastUsed, firstIOLimit))
		}
	}
	if l.used >= fullUse*l.limit && l.used > minPace {
		l.lastUsed = l.limit
	}
}

func (l *ioLimit) showsQueue(o observation) bool {
	return l.slowed(Read, o) || l.slowed(Peer, o) || l.slowed(Sync, o)
}

// slowed reports whether a signal is slower than waiting for the CPU explains.
func (l *ioLimit) slowed(signal Signal, o observation) bool {
	if o.excused[signal] {
		return false
	}
	usual := base.Quantile(l.usual[signal], usualQuantile)
	return usual > 0 && o.latency[signal]-cpuWaits*o.latency[Wake] > time.Duration(queueFactor*float64(usual))+queueMargin
}

func (l *ioLimit) lower() {
	// The limit falls from the pace that is really in use. Very light work is
	// seldom the cause of a queue, so that pace counts as at least minCPULimit.
	pace := min(l.limit, max(l.used, minCPULimit))
	if !l.falling && (!l.loopback || l.used >= samePace*l.limit) { // without a link, work may begin at any pace, which then says nothing
		// A link or a disk fills at the same pace each time, whereas the host can stall at any pace.
		// So a queue at a lower pace than fullAt is believed only when it recurs.
		recurs := pace > samePace*l.queuedAt && samePace*pace < l.queuedAt
		l.queuedAt = pace
		if recurs || pace > samePace*l.fullAt {
			l.fullAt, l.queuedAt = pace, 0
		}
	}
	l.limit, l.queued, l.falling = max(backOff*pace, minPace), -drainPeriods, true
}

func (l *ioLimit) growth(coresFull bool) float64 {
	// On full cores, every step of a request waits for one, here and at the peers. If that looks like a queue
	// even without work, then a queue says nothing of the pace that fills the link.
	if coresFull && l.unprovoked.isRecent() {
		return quickGrowth
	}
	if l.limit > max(nearBelow*l.fullAt, l.queuedAt) && l.limit < nearAbove*l.fullAt {
		return slowGrowth
	}
	return quickGrowth
}
