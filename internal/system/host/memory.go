package host

import (
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
)

// Memory returns how many bytes of memory the machine has, or this process's control group if that is less.
func Memory() int64 {
	total := memory.TotalMemory()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total)
}

// DeferCollections collects garbage now, and then only when the process has a third of the machine's memory,
// until resume is called. It is for load generators, whose collections would pass for the server's latency.
// A high GOGC would not do, since Go then still collects every two minutes.
func DeferCollections() (resume func()) {
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(Memory()/3)
	runtime.GC()
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}
