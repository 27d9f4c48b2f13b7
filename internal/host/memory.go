package host

import (
	"runtime"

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

// DeferCollections collects garbage now, and then lets a third of the machine's memory fill with it between collections,
// until resume is called. It is for load generators, whose collections would pass for the server's latency.
func DeferCollections() (resume func()) {
	ballast := make([]byte, Memory()/3) // it is never touched, so it takes only addresses
	runtime.GC()
	return func() { runtime.KeepAlive(ballast) }
}
