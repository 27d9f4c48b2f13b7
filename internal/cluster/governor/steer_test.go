package governor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// cores is the size of the modelled machine.
const cores = 32

// machine is a model of a node with background work that takes whatever it is given.
type machine struct {
	*steering
	random *rand.Rand

	idle     float64 // cores that live traffic leaves
	costs    float64 // how many times its estimate the work costs the machine
	room     float64 // the pace that fills its link, or its disk
	queuesAt Signal  // which shows that
	wanted   float64 // the most work that there is
	hiccups  float64 // the part of all periods in which syncs are slow for no reason
	stalls   float64 // the part of all periods in which the host begins to stall the network, for three of them
	refusing bool
	renders  bool // the work sends nothing

	pace    float64
	queue   time.Duration
	periods int
	stalled int // periods that are left of a stall
}

func newMachine(idle float64) *machine { return newSeededMachine(idle, 1) }

func newSeededMachine(idle float64, seed uint64) *machine {
	m := &machine{steering: newSteering(false), random: rand.New(rand.NewPCG(seed, 2)), idle: idle, costs: 1, room: math.Inf(1), queuesAt: Peer}
	m.run(time.Minute)
	m.wanted = math.Inf(1)
	return m
}

// run returns the mean pace that was used, and the longest queue at the link.
func (m *machine) run(d time.Duration) (used float64, longest time.Duration) {
	for range d / period {
		work := min(m.pace, m.wanted)
		var sent float64
		if !m.renders {
			if limit := m.sendPace(m.pace); limit != unlimited {
				work = min(work, limit)
			}
			sent = work
		}
		m.queue = max(m.queue+time.Duration((sent/m.room-1)*float64(period)), 0)
		o := observation{live: true, used: work, sent: sent, refusing: m.refusing, cores: cores, idleKnown: m.periods%cpuPeriods == 0}
		o.idle = max(m.idle*(0.95+m.random.Float64()/10)-m.costs*work, 0)
		o.latency = [signals]time.Duration{Wake: 100 * time.Microsecond, Read: 50 * time.Microsecond, Peer: time.Millisecond, Sync: time.Millisecond}
		o.latency[m.queuesAt] += m.queue
		if m.random.Float64() < m.hiccups {
			o.latency[Sync] *= 20
		}
		if m.stalls > 0 && m.random.Float64() < m.stalls {
			m.stalled = 3
		}
		m.stalled--
		if m.stalled >= 0 {
			o.latency[Peer] *= 20
		}
		m.pace, m.periods = m.step(o), m.periods+1
		used, longest = used+work*float64(period)/float64(d), max(longest, m.queue)
	}
	return used, longest
}

func wantNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if got < 0.75*want || got > 1.15*want {
		t.Errorf("%s is %.3f, want about %.3f", what, got, want)
	}
}

func TestWorkTakesItsAllowanceWhateverItReallyCosts(t *testing.T) {
	for _, idle := range []float64{2, 3.5, 24} {
		for _, costs := range []float64{1, 3} {
			m := newMachine(idle)
			m.costs = costs
			m.run(time.Minute)
			used, _ := m.run(time.Minute)
			wantNear(t, "the CPU taken", used*costs, allowance(idle, cores))
		}
	}
}

func TestLightTrafficLeavesWorkMostOfTheMachine(t *testing.T) {
	wantNear(t, "the allowance beside light traffic", allowance(3.8, 4), 2.8)
	wantNear(t, "the allowance beside a busy core", allowance(2.9, 4), 0.58)
	wantNear(t, "the allowance on a small machine", allowance(1.9, 2), 0.37)
}

func TestLightTrafficIsNotMistakenForAnEarlierBulkLoad(t *testing.T) {
	m := newMachine(0.5)
	m.io, m.link = newIOLimit(true), newIOLimit(true)
	m.step(observation{})
	m.idle = 31
	m.run(3 * time.Second)
	used, _ := m.run(2 * time.Second)
	if used < 10 {
		t.Errorf("with 31 idle cores, the pace after 3 s is %.3f", used)
	}
}

func newLoopbackMachine(idle float64) *machine {
	m := newMachine(idle)
	m.io, m.link, m.wanted = newIOLimit(true), newIOLimit(true), 0
	m.run(time.Minute)
	m.wanted = math.Inf(1)
	return m
}

func TestThePaceFollowsABulkLoadThatEndsOrBeginsDuringWork(t *testing.T) {
	for _, c := range []struct {
		before, after float64
		within        time.Duration
	}{{0.5, 31, 3 * time.Second}, {8, 24, 3 * time.Second}, {24, 12, 15 * time.Second}} {
		m := newLoopbackMachine(c.before)
		m.run(time.Minute)
		m.idle = c.after
		m.run(c.within)
		if used, _ := m.run(5 * time.Second); used < 0.4*allowance(c.after, cores) {
			t.Errorf("%v after %v idle cores became %v, the pace is %.3f of the %.3f allowed", c.within, c.before, c.after, used, allowance(c.after, cores))
		}
	}
}

// A partner on the node's machine syncs its whole copy at the end.
func TestOneLongSyncDoesNotSlowLaterWorkOnLoopback(t *testing.T) {
	m := newLoopbackMachine(24)
	m.run(10 * time.Second)
	m.hiccups = 1
	m.run(time.Second)
	m.hiccups = 0
	m.run(5 * time.Second)
	used, _ := m.run(5 * time.Second)
	wantNear(t, "the pace", used, allowance(24, cores))
}

func TestWorkGoesOnWhenNothingIsIdle(t *testing.T) {
	m := newMachine(0)
	m.run(10 * time.Second)
	used, _ := m.run(time.Minute)
	wantNear(t, "the pace", used, minCPULimit)
	must.Equal(t, "crowded", m.crowded(), false)
}

func TestThePaceFollowsLiveLoadThatGrowsForGood(t *testing.T) {
	m := newMachine(8)
	m.run(time.Minute)
	m.idle = 3
	m.run(time.Second + period)
	if used, _ := m.run(time.Second); used > allowance(3, cores) {
		t.Errorf("the pace is still %.3f", used)
	}
	m.run(3 * time.Minute)
	if used, _ := m.run(time.Minute); used < 2*minCPULimit || used > 1.15*allowance(3, cores) {
		t.Errorf("the pace has settled at %.3f, where %.3f is allowed", used, allowance(3, cores))
	}
}

func TestASlowLinkIsUsedAndSeldomQueues(t *testing.T) {
	m := newMachine(8)
	m.room = 0.05 // 200 Mbit/s
	if _, longest := m.run(15 * time.Second); longest > 15*time.Millisecond {
		t.Errorf("finding the link made a queue of %v", longest)
	}
	used, longest := m.run(5 * time.Minute)
	if used < 0.7*m.room || longest > 4*time.Millisecond {
		t.Errorf("it used %.2f of the link, with a queue of up to %v", used/m.room, longest)
	}
	m.room = math.Inf(1)
	m.run(2 * time.Minute)
	used, _ = m.run(time.Minute)
	wantNear(t, "the pace once the link is wide", used, allowance(8, cores))
}

func TestAQueueAtTheLinkOrTheDiskIsAnsweredWithinASecond(t *testing.T) {
	for _, signal := range []Signal{Peer, Read, Sync} {
		m := newMachine(4)
		m.run(time.Minute)
		m.room, m.queuesAt = m.pace/2, signal
		m.run(time.Second)
		if m.pace > m.room {
			t.Errorf("with a queue in signal %d, the pace is %.3f, and there is room for %.3f", signal, m.pace, m.room)
		}
	}
}

func TestHiccupsThatWorkDoesNotCauseDoNotStarveIt(t *testing.T) {
	for seed := range uint64(20) {
		for _, hiccups := range []float64{0.02, 0.3} {
			m := newSeededMachine(2, seed)
			m.hiccups, m.wanted = hiccups, 0
			m.run(30 * time.Second)
			m.wanted = math.Inf(1)
			if used, _ := m.run(3 * time.Minute); used < allowance(2, cores)/2 {
				t.Errorf("seed %d: with hiccups in %v of all periods, the pace is %.3f", seed, hiccups, used)
			}
		}
	}
}

func TestStallsOfTheHostDoNotRatchetThePaceDown(t *testing.T) {
	const seeds = 5
	var mean float64
	for seed := range uint64(seeds) {
		m := newSeededMachine(1.2, seed)
		m.stalls = 0.005 // one in 20 s
		used, _ := m.run(5 * time.Minute)
		mean += used / allowance(1.2, cores) / seeds
	}
	if mean < 0.55 {
		t.Errorf("work used %.2f of its allowance", mean)
	}
}

func TestALinkThatHasNarrowedSeldomQueuesAgain(t *testing.T) {
	m := newMachine(8)
	m.room = 0.05
	m.run(time.Minute)
	m.room = 0.025
	m.run(30 * time.Second)
	if used, longest := m.run(5 * time.Minute); used < 0.7*m.room || longest > 4*time.Millisecond {
		t.Errorf("it used %.2f of the link, with a queue of up to %v", used/m.room, longest)
	}
}

func TestLightWorkAfterHarmIsNotCrowding(t *testing.T) {
	m := newMachine(2)
	m.refusing = true
	m.run(5 * time.Second)
	m.refusing, m.wanted = false, minPace/10
	for range time.Minute / period {
		m.io.limit, m.link.limit = minPace, minPace // or they would grow back
		m.run(period)
	}
	must.Equal(t, "the pace is still near its lowest", m.pace < 2*minPace, true)
	must.Equal(t, "crowded", m.crowded(), false)
}

func TestWorkAllButStopsWhileWritesAreRefused(t *testing.T) {
	m := newMachine(2)
	m.run(time.Minute)
	m.refusing = true
	m.run(20 * time.Second)
	must.Equal(t, "the pace", m.pace, minPace)
	must.Equal(t, "crowded", m.crowded(), true)
	m.refusing = false
	m.run(20 * time.Second)
	must.Equal(t, "crowded afterwards", m.crowded(), false)
	if m.pace < minCPULimit {
		t.Errorf("afterwards the pace is %.3f", m.pace)
	}
}

func TestALimitThatIsNotUsedDoesNotGrow(t *testing.T) {
	m := newMachine(24)
	m.wanted = 0.1
	m.run(5 * time.Minute)
	if m.pace > 2*m.wanted {
		t.Errorf("the pace is %.3f", m.pace)
	}
}

func TestThereIsNoLimitWithoutLiveTraffic(t *testing.T) {
	s := newSteering(true)
	must.Equal(t, "the pace", s.step(observation{used: 4}), unlimited)
	must.Equal(t, "the pace as traffic begins", s.step(observation{live: true, used: 4}), minPace)
}

func TestOneStalledSyncStandsForItsPeriodAndOneSlowPeerDoesNot(t *testing.T) {
	oneSlow := func() []time.Duration {
		return append(slices.Repeat([]time.Duration{time.Millisecond}, 30), time.Second)
	}
	latency := periodLatencies([signals][]time.Duration{Sync: oneSlow(), Peer: oneSlow()})
	must.Equal(t, "the period's sync", latency[Sync], time.Second)
	must.Equal(t, "the period's round trip", latency[Peer], time.Millisecond)
}

func TestAReportSaysWhatHoldsWorkBack(t *testing.T) {
	for _, c := range []struct {
		name                 string
		queuesAt             Signal
		wanted               float64
		saturated, diskBound bool
	}{
		{"a slow disk", Sync, math.Inf(1), true, true},
		{"a slow link", Peer, math.Inf(1), true, false},
		{"little work", Sync, 0.01, false, false},
	} {
		m := newMachine(8)
		m.room, m.queuesAt, m.wanted = 0.05, c.queuesAt, c.wanted
		m.run(time.Minute)
		var r Report
		r.Used, _ = m.run(2 * time.Second)
		m.explain(&r, m.pace)
		must.Equal(t, "saturated with "+c.name, r.Saturated, c.saturated)
		must.Equal(t, "disk-bound with "+c.name, r.DiskBound, c.diskBound)
	}
}

func TestAPaceThatRenderingReachedIsNotSpentOnTheLinkAtOnce(t *testing.T) {
	m := newMachine(8)
	m.room, m.renders = 0.05, true
	m.run(time.Minute)
	used, _ := m.run(10 * time.Second)
	wantNear(t, "the pace of rendering", used, allowance(8, cores))
	m.renders = false
	if _, longest := m.run(15 * time.Second); longest > 15*time.Millisecond {
		t.Errorf("finding the link made a queue of %v", longest)
	}
}

func TestSendingStaysLimitedWhileThePaceFalls(t *testing.T) {
	m := newMachine(8)
	m.run(time.Minute)
	must.Equal(t, "the limit on sending", m.sendPace(minPace), m.link.limit)
	must.Equal(t, "that limit without live traffic", m.sendPace(unlimited), unlimited)
}

func TestAReportCountsTheLimitOnSending(t *testing.T) {
	for _, atDisk := range []bool{false, true} {
		m := newMachine(8)
		m.renders = true
		m.run(time.Minute)
		m.renders, m.link.atDisk = false, atDisk
		var r Report
		for range 2 * crowdedPeriods {
			m.link.limit = minPace
			r.Used, _ = m.run(period)
		}
		m.explain(&r, m.pace)
		wantNear(t, "the share", r.Share, r.Used)
		must.Equal(t, "saturated", r.Saturated, true)
		must.Equal(t, "crowded", r.Crowded, true)
		must.Equal(t, "disk-bound", r.DiskBound, atDisk)
	}
}
