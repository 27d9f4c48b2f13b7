package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/quarrytide/tidemark/internal/system/host"
)

// DefaultMemoryBytes returns how much of its rows a node keeps in memory unless told otherwise:
// an eighth of what the machine or its control group has. The kernel's page cache does the rest.
func DefaultMemoryBytes() int64 { return max(host.Memory()/8, 32<<20) }

// RelaxCollector has the garbage collector wait for at least headroom bytes of new garbage.
// A node's heap is small and busy, so by default it would collect many times a second,
// and each collection shows in the latency of reads.
func RelaxCollector(headroom int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtime.GC()
	for ; ; time.Sleep(time.Second) {
		metrics.Read(live)
		debug.SetGCPercent(int(max(100, 100*headroom/max(int64(live[0].Value.Uint64()), headroom/8))))
	}
}

// LimitGarbage has the collector work harder once the process outgrows its rows and what the requests
// that it admits can hold. By default a flood's garbage would double that.
// On a small machine it does so sooner, to leave room for the kernel's cache. It never returns.
func LimitGarbage(rowBytes int64) {
	const requestBytes = 768 << 20
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limit := min(3*rowBytes+requestBytes, host.Memory()*3/5)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for ; ; time.Sleep(time.Second) {
		metrics.Read(samples)
		live, stacks := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		// A limit close to what is alive would have the collector run without a break.
		debug.SetMemoryLimit(max(limit, live+live/3+stacks))
	}
}
