package governor

import (
	"time"

	"github.com/quarrytide/tidemark/internal/system/threads"
)

// idleMeter measures how many cores are idle, of those that this process may use.
type idleMeter struct {
	at           time.Time
	own          time.Duration // CPU time of this process
	machine      time.Duration // idle time of its cores
	machineKnown bool
}

// read returns the average since the last call. The first call has no average to return.
func (m *idleMeter) read(on Machine) (cores float64, known bool) {
	last := *m
	*m = idleMeter{at: time.Now(), own: on.ProcessCPU()}
	m.machine, m.machineKnown = on.IdleTime()
	elapsed := float64(m.at.Sub(last.at))
	// The count of cores follows a container's CPU quota, of which the machine's figures know nothing.
	cores = float64(threads.Cores()) - float64(m.own-last.own)/elapsed
	if m.machineKnown && last.machineKnown {
		cores = min(cores, float64(m.machine-last.machine)/elapsed)
	}
	return max(cores, 0), !last.at.IsZero()
}

// Work fills the cores if it takes at least busyCores, and under spareShare of them are idle.
const busyCores, spareShare = 0.2, 0.1

// demandMeter finds out whether background work would go faster with more cores.
type demandMeter struct {
	idle    idleMeter
	used    float64 // cores, since the last reading
	periods int
	full    bool
}

// note is told the cores that the work used in each period, and reports whether it filled them at the last reading.
func (m *demandMeter) note(used float64, on Machine) bool {
	m.used += used / cpuPeriods
	m.periods++
	if m.periods == cpuPeriods {
		idle, known := m.idle.read(on)
		m.full = known && m.used >= busyCores && idle < spareShare*float64(threads.Cores())
		m.used, m.periods = 0, 0
	}
	return m.full
}
