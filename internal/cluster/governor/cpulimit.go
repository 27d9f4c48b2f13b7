package governor

import (
	"math"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// The machine's idle time is read once in cpuPeriods, since the kernel counts it in hundredths of a second.
	cpuPeriods = 5
	// minCPULimit lets exports and repair make progress on a machine that has no idle time at all.
	minCPULimit = 0.05
	// usualReadings is how many readings of the idle time without background work are kept, which is a minute's worth.
	usualReadings = 120
	// The usual idle time is learnt afresh from freshReadings: if those were all clearly above it, or in a pause after work has had
	// under heldShare of its allowance for relearnAfter readings. The machine may then be busy for some reason other than that work.
	freshReadings, relearnAfter, heldShare = 3, 16, 0.25
	// One reading moves the limit by these factors at most.
	maxCPUFall, maxCPURise = 0.5, 1.25
	// busyShare is the most of the idle cores that work may take where it can keep live requests waiting.
	busyShare = 0.2
	// Decoding and checking bytes takes a partner about this many times the [SendCost].
	partnerCost = 10
)

// cpuLimit lets background work take only a small part of the machine's idle time, because requests wait longer for a core as idle time shrinks.
//
// It steers by what the kernel reports, because the cost of a slice is only an estimate. The network stack, other nodes
// and a partner on the same machine can each multiply it.
type cpuLimit struct {
	limit   float64   // cores
	usual   []float64 // idle cores without background work
	used    float64   // since the last reading, in cores
	rested  int       // readings in a row without background work
	above   int       // readings in a row with clearly more idle time than usual
	held    int       // readings in a row at under heldShare of the allowance
	resumed float64   // the limit before the present pause
	recent  []float64 // the last freshReadings
	full    bool      // the usual idle time allows less than minCPULimit
}

func newCPULimit() cpuLimit { return cpuLimit{limit: minCPULimit} }

// allowance returns how many of the usually idle cores background work may make busy. If live requests already wait for
// one another, every further busy core slows them, so the allowance is at most a fifth of the idle cores. Light traffic
// on a machine with several idle cores is not slowed, and allows up to three quarters (journal/one-machine.md).
func allowance(idle, cores float64) float64 {
	share := min(idle/12, busyShare)
	if idle > 2 {
		share = max(share, min(math.Pow(idle/cores, 6), 0.75))
	}
	return idle * share
}

// forLocalPartners returns the pace of sending at which partners on the same cores stay within busyShare. Unlike the node's own work,
// theirs does not give way to requests, however light those are. And it would fill every core before a reading of the idle time showed it.
func (c *cpuLimit) forLocalPartners() float64 {
	return max(busyShare*base.Quantile(c.usual, 0.5)/partnerCost, minCPULimit)
}

func (c *cpuLimit) note(o observation) {
	c.used += o.used / cpuPeriods
	if !o.idleKnown {
		return
	}
	used := c.used
	c.used = 0
	c.rested++
	if used > 2*minPace {
		c.rested = 0
	}
	before, first := base.Quantile(c.usual, 0.5), len(c.usual) == 0
	c.above++
	if o.idle <= 1.1*before+0.25 {
		c.above = 0
	}
	paused := c.held == relearnAfter+freshReadings
	c.recent = base.KeepLast(c.recent, freshReadings, o.idle)
	if paused || c.above == freshReadings {
		c.usual, c.above, c.held = append(c.usual[:0], c.recent...), 0, 0
	} else if c.rested > 1 || first {
		c.usual = base.KeepLast(c.usual, usualReadings, o.idle)
	}
	usual := base.Quantile(c.usual, 0.5)
	allowed := max(allowance(usual, o.cores), minCPULimit)
	c.full = allowed == minCPULimit
	switch spare := (o.idle - (usual - allowed)) / allowed; {
	case first || c.rested > relearnAfter || c.rested >= len(c.usual) || math.Abs(usual-before) > allowed/2:
		c.limit = allowed / 2 // the next work may cost more than the last
	case paused:
		c.limit = c.resumed
	case spare < 0 && c.rested == 0:
		c.limit = min(c.limit, used/fullUse) * max(1+spare/2, maxCPUFall)
	case spare > 0 && used >= fullUse*c.limit:
		c.limit *= min(1+spare/4, maxCPURise)
	}
	c.limit = min(max(c.limit, minCPULimit), allowed)

	c.held++
	if c.held <= relearnAfter && c.limit > max(heldShare*allowed, minCPULimit) {
		c.held = 0
	}
	if c.held == relearnAfter {
		c.resumed = c.limit
	}
	if c.held >= relearnAfter {
		c.limit = minCPULimit
	}
}
