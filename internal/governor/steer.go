package governor

import (
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/recent"
)

// Signal is one measure of how live traffic is faring.
type Signal uint8

// The signals. The first three add up to what a client sees of a point read.
const (
	Wake   Signal = iota // from an event in the kernel to the goroutine that waited for it
	Read                 // a point read, inside its handler
	Peer                 // a round trip to another node
	Commit               // a transaction, inside its handler
	Sync                 // an append to this node's log
	signals
)

// quantiles says which latency stands for a period. Each is as far into the tail as the
// signal's samples in one period can show. That of peers is low, so that it rises
// when this node's link is the cause, and not when one other node is slow.
var quantiles = [signals]float64{Wake: 0.98, Read: 0.95, Peer: 0.7, Commit: 0.8, Sync: 0.8}

const (
	period = 100 * time.Millisecond

	// The baseline is a high quantile of the last quiet periods, so that the node's
	// own hiccups are not blamed on exports.
	baselinePeriods  = 80
	baselineQuantile = 0.85
	learnPeriods     = 4
	alarmPeriods     = 4 * baselinePeriods // a rate of alarms takes more samples than a quantile
	// Work rests for a period now and then, or a long export would never see the baseline again.
	// It rests more often the smaller its share, since the cause may be that live load has risen.
	// The intervals divide one another, so that all nodes rest together.
	restEvery = 40
	// Slow commits carry the harm into a rest, and a baseline that rose with it would allow ever more.
	// So the rest begins early enough for them to drain.
	mostDrainPeriods = 3

	// How far above the baseline a period may be.
	readMargin = 0.2
	// A commit is as slow as the slowest node that it waits for, and every node would back off for that one.
	// So it gets a wide margin, and each node watches its own disk. A commit waits for about four syncs.
	commitMargin, syncMargin = 1, 0.125 // of a commit
	leastMargin              = 180 * time.Microsecond
	steepHarm                = 6 // margins
	// Refusals keep latency level however great the overload, and they may be in the baseline too.
	// A link that has stalled causes a few, so they count only once they have lasted.
	refusalHarm, refusalPeriods = 2 * steepHarm, 5
	// A slice of work takes about 200 µs, so several fit in this margin.
	roomyMargin = 500 * time.Microsecond

	// The share settles where one period in five is over its margin. On a noisy node that many are over it
	// anyway. Those are counted while work rests, up to mostAlarms, and exports may add a few to them.
	harmed, mostAlarms, addedAlarms = 0.2, 0.4, 0.12
	loss, steepLoss                 = 0.86, 0.5
	startGain                       = 1.4
	// Most harm passes, and has another cause, such as a compaction. So a share that is
	// far below what lately did no harm comes back quickly. That memory halves in 7 s.
	returnGain, returnBelow, forgetting = 1.15, 0.8, 0.99
	// Work comes in bursts, so it needs a share above what it uses, but not this far above.
	mostSlack   = 4
	recentDecay = 0.7

	// Shares, in cores.
	restShare  = 0.01
	leastShare = 0.1 // exports always make some progress
	firstShare = 0.3
	firstSend  = 0.05
	// Sending costs the kernel too, and the least share would fill a gigabit link. So a share may fall
	// further, and then applies to sending alone: to leastSend for any harm, and to leastWire in distress.
	leastSend, leastWire = 0.03, 0.001
	// crowdedPeriods in a row near the least share mean that there is no room for another export.
	crowdedPeriods = 100
)

// observation is what happened in one period.
type observation struct {
	serial    int64                  // of the period, by the cluster's clock
	live      bool                   // there was live traffic
	latency   [signals]time.Duration // zero for a signal with no samples
	used      float64                // by background work, in cores
	throttled bool                   // some of that work had to wait
	refusing  bool                   // a write was turned away, because its leader could not keep up
}

// steering decides how much of the node background work may use. It has no clock:
// it is given an observation for each period.
type steering struct {
	share     float64 // in cores
	starting  bool    // no harm has been seen yet, so the share grows fast
	returning bool    // to the harmless level, in large steps
	troubled  bool    // there was distress in the last period
	lastHarm  float64
	recent    float64 // the most work of the last few periods: partners who move together come in waves
	harmless  float64 // the most work that lately did no harm
	quiet     [signals][]time.Duration
	base      [signals]time.Duration
	alarms    []bool // whether each of the last quiet periods looked like harm
	resting   bool
	draining  bool // in the early part of a rest
	idle      int  // periods since there was any work
	pinched   int  // periods in a row near the least share
	refusals  int  // periods in a row in which writes were refused
}

// unlimited is the share when there is nothing to protect.
const unlimited = -1

// step returns the share for the next period.
func (s *steering) step(o observation) float64 {
	if s.idle++; o.used > 0 {
		s.idle = 0
	}
	if !o.live {
		*s = steering{}
		return unlimited
	}
	if s.refusals++; !o.refusing {
		s.refusals = 0
	}
	// A lull on this node alone is not quiet: its peers may be busy, and the baseline would creep up.
	if o.used <= leastShare/2 && (s.resting && !s.draining || s.idle > restEvery || len(s.quiet[Wake]) == 0) {
		s.learn(o)
	}
	rested := s.resting
	wanting := o.throttled && (rested || o.used > leastShare/2)
	switch s.resting = len(s.quiet[Wake]) < learnPeriods; {
	case s.resting:
		return restShare
	case s.share == 0 || s.idle > 3*baselinePeriods:
		s.share, s.starting = s.first(), true
	case o.used > leastShare/2 || o.used > 0 && !rested && s.distress(o) > 1: // a slow link itself keeps used low
		s.adjust(o)
	}
	if s.pinched++; !wanting || s.starting || s.share > 1.5*leastSend || s.share < leastSend && s.share > 1.5*leastWire {
		s.pinched = 0
	}
	if s.resting, s.draining = s.rests(o.serial + 1); s.resting {
		return restShare
	}
	return max(s.share, leastShare)
}

// rests reports whether work rests in a period, and if so whether it is too early in the rest to learn from.
func (s *steering) rests(serial int64) (resting, draining bool) {
	every, drain := int64(restEvery), min(int64((2*s.base[Commit]+period/2)/period), mostDrainPeriods)
	for share := s.share; drain == 0 && share < 1 && every > restEvery/4; share *= 2 {
		every /= 2
	}
	ahead := (every - serial%every) % every
	return ahead <= drain, ahead > 0 && ahead <= drain
}

// wirePrice returns how many times its usual cost sending has.
func (s *steering) wirePrice() float64 {
	if s.share == 0 {
		return 1
	}
	return max(leastShare/s.share, 1)
}

// learn adds a period with next to no background work to the baseline.
func (s *steering) learn(o observation) {
	if len(s.quiet[Wake]) >= learnPeriods {
		s.alarms = recent.Add(s.alarms, alarmPeriods, s.harm(o) > 1)
	}
	for i, latency := range o.latency {
		if latency > 0 {
			s.quiet[i] = recent.Add(s.quiet[i], baselinePeriods, latency)
			s.base[i] = recent.Quantile(s.quiet[i], baselineQuantile)
		}
	}
}

// first returns the share to begin with. A link that is overfilled takes long to drain, so sending starts gently.
func (s *steering) first() float64 {
	if s.base[Peer] > 0 {
		return firstSend
	}
	return firstShare
}

// adjust moves the share after a period in which there was work.
func (s *steering) adjust(o observation) {
	harm := s.harm(o)
	if s.share < leastSend { // only distress takes it so low, and only distress keeps it there
		if o.latency[Peer] == 0 && s.base[Peer] > 0 {
			return // pings may be stuck in the queue
		}
		harm = s.distress(o)
	}
	least := s.floor(o)
	s.remember(o.used/s.wirePrice(), harm)
	s.share = max(s.next(harm, o.throttled), least)
	s.lastHarm = harm
}

// floor returns how low the share may go. It halves in distress.
func (s *steering) floor(o observation) float64 {
	least, troubled := min(s.share, leastSend), s.troubled
	if s.troubled = s.distress(o) > 1; s.troubled && (troubled || s.share < leastSend) {
		return max(least*steepLoss, leastWire)
	}
	return least
}

// remember notes how much work did how much harm.
func (s *steering) remember(used, harm float64) {
	s.recent = max(used, recentDecay*s.recent)
	if s.harmless *= forgetting; harm <= 1 {
		s.harmless = max(s.harmless, used)
	} else if s.returning {
		s.harmless = used // coming back did harm, so there really is less room
	}
	s.returning = max(harm, s.lastHarm) <= 1 && s.share < returnBelow*s.harmless
	s.starting = s.starting && min(harm, s.lastHarm) <= 1
}

func (s *steering) next(harm float64, throttled bool) float64 {
	switch {
	case min(harm, s.lastHarm) > steepHarm: // one stall alone may have any cause
		return min(s.share, 2*s.recent) * steepLoss
	case harm > 1:
		return min(s.share, 2*s.recent) * loss
	case !throttled || s.share > mostSlack*s.harmless:
		return s.share
	case s.starting:
		return s.share * startGain
	case s.returning:
		return s.share * returnGain
	}
	return s.share * s.gain()
}

// gain returns the step up that balances the steps down, at the rate of harm that is wanted.
func (s *steering) gain() float64 {
	// Quiet periods are few while there is work, so a long record alone would miss that the node has turned noisy.
	noise := max(s.alarmRate(alarmPeriods), s.alarmRate(baselinePeriods))
	over := max(harmed, min(noise, mostAlarms)+addedAlarms)
	return math.Pow(loss, -over/(1-over))
}

// alarmRate returns how many of the last quiet periods looked like harm.
func (s *steering) alarmRate(periods int) (rate float64) {
	alarms := recent.Last(s.alarms, periods)
	for _, alarm := range alarms {
		if alarm {
			rate += 1 / float64(max(len(alarms), baselinePeriods/4))
		}
	}
	return rate
}

// margin returns how much longer than its baseline a read may take.
func (s *steering) margin() time.Duration {
	return max(leastMargin, time.Duration(readMargin*float64(s.base[Wake]+s.base[Read]+s.base[Peer])))
}

// harm returns by how many margins the worst signal was above its baseline.
func (s *steering) harm(o observation) (worst float64) {
	if s.refusals >= refusalPeriods {
		return refusalHarm
	}
	for i, latency := range o.latency {
		margin := float64(s.margin())
		switch Signal(i) {
		case Commit:
			margin = max(margin, commitMargin*float64(s.base[Commit]))
		case Sync:
			margin = max(margin, syncMargin*float64(s.base[Commit]))
		default:
		}
		if s.base[i] > 0 {
			worst = max(worst, float64(latency-s.base[i])/margin)
		}
	}
	return worst
}

// distress is the harm that a noisy machine would not show: refused writes,
// or a delay to peers that a wait for the CPU at either end does not explain.
func (s *steering) distress(o observation) float64 {
	switch {
	case s.refusals >= refusalPeriods:
		return refusalHarm
	case s.base[Peer] == 0:
		return 0
	}
	return float64(o.latency[Peer]-s.base[Peer]-2*max(o.latency[Wake]-s.base[Wake], 0)) / float64(s.margin())
}

func (s *steering) delicate() bool { return s.margin() < roomyMargin }

func (s *steering) narrow() bool { return s.share > 0 && s.share < leastSend }

func (s *steering) crowded() bool { return s.pinched >= crowdedPeriods }
