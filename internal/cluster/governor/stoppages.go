package governor

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/host"
)

const (
	// A stoppage is a wait of at least leastStoppage. One counts for mostStoppage at most, since a longer one is a failure, which elections deal with.
	leastStoppage, mostStoppage = 20 * time.Millisecond, time.Second
	// Stoppages are kept in slots, by when they ended. The last shortestLook to keptSlots of those are looked at.
	slotTime, shortestLook, keptSlots = 500 * time.Millisecond, 5, 32
)

// stoppages finds what the times in which a process or its disk stands still cost its requests. A quantile of the samples would miss that:
// a stoppage is one sample, but every request that comes meanwhile waits for the rest of it. Times are measured from any one origin.
type stoppages struct {
	mu    sync.Mutex
	slots [keptSlots]slot
}

type slot struct {
	serial int64
	waited float64 // in all, in seconds, by requests that come once a second
}

// note takes a wait that has just ended.
func (s *stoppages) note(now, length time.Duration) {
	if length < leastStoppage {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	serial, seconds := int64(now/slotTime), min(length, mostStoppage).Seconds()
	at := &s.slots[serial%keptSlots]
	if at.serial != serial {
		*at = slot{serial: serial}
	}
	at.waited += seconds * seconds / 2
}

// meanWait returns how long a request has lately waited for stoppages, over whichever time up to now gives the most.
// So frequent ones show soon, and rare ones show at the second. The worst second is left out, so that one bad moment does not show.
func (s *stoppages) meanWait(now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	var all, later, worst, mean float64
	for look, serial := 1, int64(now/slotTime); look <= keptSlots; look, serial = look+1, serial-1 {
		var waited float64
		if serial >= 0 && s.slots[serial%keptSlots].serial == serial {
			waited = s.slots[serial%keptSlots].waited
		}
		all, worst, later = all+waited, max(worst, waited+later), waited
		if look >= shortestLook {
			mean = max(mean, (all-worst)/(float64(look)*slotTime.Seconds()))
		}
	}
	return time.Duration(mean * float64(time.Second))
}

// theftMeter finds the part of the CPU time that a virtual machine wants and its host withholds. Unlike the waits, that stays when the load leaves.
type theftMeter struct {
	last         host.CPU
	busy, stolen float64 // seconds, fading
	latest       float64 // the share in the last reading alone
}

const (
	// Each reading keeps theftMemory of the earlier ones, so the figure covers about five reports.
	theftMemory = 0.8
	// leastWanted is added to the CPU seconds wanted. The kernel counts in ticks, and a few of those say nothing.
	leastWanted = 0.5
)

// read returns a share that rises within two readings, since a node that is short of CPU builds a backlog, and that falls slowly.
func (m *theftMeter) read(now host.CPU) (share float64) {
	before := m.latest
	if m.last != (host.CPU{}) && now != (host.CPU{}) {
		busy, stolen := max(now.Busy-m.last.Busy, 0), max(now.Stolen-m.last.Stolen, 0)
		m.busy, m.stolen, m.latest = m.busy*theftMemory+busy, m.stolen*theftMemory+stolen, stolenShare(busy, stolen)
	}
	m.last = now
	if lately := min(before, m.latest); lately > stolenShare(m.busy, m.stolen) {
		wanted := m.busy + m.stolen
		m.busy, m.stolen = wanted*(1-lately), wanted*lately
	}
	return stolenShare(m.busy, m.stolen)
}

func stolenShare(busy, stolen float64) float64 { return stolen / (busy + stolen + leastWanted) }
