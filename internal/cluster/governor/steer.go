package governor

import (
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Signal is one measure of how live traffic is faring.
type Signal uint8

// The signals.
const (
	Wake Signal = iota // from an event in the kernel to the goroutine that waited for it
	Read               // a point read, inside its handler
	Peer               // a round trip to another node
	Sync               // an append to this node's log
	signals
)

// quantiles says which quantile of each signal stands for a period. For peers it is the median,
// which rises when this node's link is slow, but not when one other node is. For syncs it is the
// maximum, because a throttled disk that stops for most of a period makes only one sync slow.
var quantiles = [signals]float64{Wake: 0.9, Read: 0.9, Peer: 0.5, Sync: 1}

func periodLatencies(samples [signals][]time.Duration) (latency [signals]time.Duration) {
	for i := range samples {
		latency[i] = base.Quantile(samples[i], quantiles[i])
	}
	return latency
}

const (
	period = 100 * time.Millisecond
	// unlimited is the pace when there is nothing to protect.
	unlimited = -1
	// minPace is 1.5 MB/s of sending. Only a full link or disk, or refused writes, take the pace so low.
	minPace = 0.003
	// A limit rises only while this much of it is used, so it is never far above what has been tried.
	fullUse = 0.7
	// After crowdedPeriods in a row near the lowest pace, the node reports that it has no room for another export.
	crowdedPeriods = 100
)

// observation is what happened in one period.
type observation struct {
	live     bool                   // there was live traffic
	latency  [signals]time.Duration // zero for a signal with no samples
	used     float64                // by background work, in cores
	sent     float64                // the part of that which was sending
	refusing bool                   // a write was turned away, because its leader could not keep up

	idle      float64 // cores, since the last observation that knew them
	idleKnown bool
	cores     float64 // that the node may use, idle or not
	ownCores  bool    // the live traffic runs on others

	dedicated bool    // the live traffic is that of other nodes on the machine; only then are the next two known
	stored    float64 // the part of used which was writing to the disk
	readsDisk bool
	excused   [signals]bool // the work cannot have slowed these
}

// steering decides the pace. It has no clock: it is given an observation for each period.
type steering struct {
	cpu     cpuLimit
	io      ioLimit
	link    ioLimit // for sending alone, since a pace that rendering has filled says nothing about the link
	disk    ioLimit // for writing alone, on a dedicated node
	starved int     // periods in a row in which work was held near the lowest pace
}

func newSteering(loopback bool) *steering {
	return &steering{cpu: newCPULimit(), io: newIOLimit(loopback), link: newIOLimit(loopback), disk: newIOLimit(true)}
}

// step returns the pace for the next period, in cores.
func (s *steering) step(o observation) float64 {
	if !o.live {
		s.starved, s.cpu, s.disk = 0, newCPULimit(), newIOLimit(true) // the next traffic may be nothing like the last
		return unlimited
	}
	s.cpu.note(o)
	all, sending, storing := o.byUse()
	s.io.note(all, s.cpu.full)
	s.link.note(sending, s.cpu.full)
	s.disk.note(storing, s.cpu.full)
	s.starved++
	if !s.io.starves(o.used) && !s.link.starves(o.sent) {
		s.starved = 0
	}
	if !s.io.knowsUsual() {
		return minPace // traffic has begun in mid-export, and its usual latency has yet to be seen
	}
	switch {
	case !o.ownCores:
		return min(s.cpu.limit, s.io.limit)
	case math.IsInf(s.io.limit, 1):
		return unlimited
	}
	return s.io.limit
}

// partnerPace returns the limit on sending to partners. Without a link they are on the node's machine, and may run on the live traffic's cores.
func (s *steering) partnerPace(o observation) float64 {
	if !o.live || o.ownCores || !s.link.loopback {
		return unlimited
	}
	return s.cpu.forLocalPartners()
}

// sendPace returns the limit on sending. That limit stays in force even when the overall pace is lower,
// because otherwise all the senders that were waiting for it would go at once.
func (s *steering) sendPace(pace float64) float64 {
	if pace == unlimited || math.IsInf(s.link.limit, 1) {
		return unlimited
	}
	return s.link.limit
}

// storePace returns the limit on writing.
func (s *steering) storePace() float64 {
	if math.IsInf(s.disk.limit, 1) {
		return unlimited
	}
	return s.disk.limit
}

func (s *steering) crowded() bool { return s.starved >= crowdedPeriods }

// explain adds the pace, and what holds it there, to a report of the work done.
func (s *steering) explain(r *Report, pace float64) {
	binding := &s.io
	if pace > 0 && r.Used < fullUse*pace && s.link.used >= fullUse*s.link.limit {
		// The limit on sending keeps work below the overall pace. So the real share is that limit, plus what is spent on other work.
		binding, pace = &s.link, min(pace, s.link.limit+max(s.io.used-s.link.used, 0))
	}
	r.Share, r.Crowded = pace, s.crowded()
	r.Saturated = pace > 0 && (r.Used >= fullUse*pace || binding == &s.link)
	r.DiskBound = r.Saturated && binding.atDisk && binding.limit < s.cpu.limit
	if s.disk.used >= fullUse*s.disk.limit {
		r.Saturated, r.DiskBound = true, true
	}
}
