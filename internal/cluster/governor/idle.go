package governor

import (
	"runtime"
	"time"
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
	// GOMAXPROCS follows a container's CPU quota, of which the machine's figures know nothing.
	cores = float64(runtime.GOMAXPROCS(0)) - float64(m.own-last.own)/elapsed
	if m.machineKnown && last.machineKnown {
		cores = min(cores, float64(m.machine-last.machine)/elapsed)
	}
	return max(cores, 0), !last.at.IsZero()
}
