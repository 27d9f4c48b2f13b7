package memory

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// mostHeadroom bounds the garbage that the collector waits for in a small heap.
	mostHeadroom = 512 << 20
	// marginPart of the limit is kept free, for what is allocated during a collection and between two looks.
	// The largest transaction takes no less on a small node, so the margin is at least leastMargin.
	marginPart, leastMargin = 8, 128 << 20
	// The process is looked at more often once it has half of its limit.
	lookEvery, lookCloselyEvery = time.Second, 100 * time.Millisecond
	warnEvery                   = time.Minute
	// Trimming C's allocator holds its locks, so the next waits trimRest times as long as the last took.
	trimRest, mostTrimRest = 200, 2 * time.Second
)

// usage is what the process holds.
type usage struct {
	resident int64 // zero if the system does not say
	runtime  int64 // what Go has taken from the system, and not given back
	live     int64 // of the heap, at the last collection
	overhead int64 // stacks and the runtime's own records
}

// Keep sets the garbage collector by what the process holds, for ever. GOGC and GOMEMLIMIT override it.
func (p Plan) Keep(log *slog.Logger) {
	runtime.GC()
	var warned, trimDue time.Time
	var percent, limit int64
	for {
		u := measure()
		if began := time.Now(); u.resident > p.Limit/2 && began.After(trimDue) {
			trimMalloc(p.Limit)
			trimDue, u = began.Add(min(trimRest*time.Since(began), mostTrimRest)), measure()
		}
		// Each of these calls stops the world, so small changes are left out.
		if want := p.gcPercent(u); os.Getenv("GOGC") == "" && differs(percent, want, want/8) {
			percent = want
			debug.SetGCPercent(int(percent))
		}
		if want := p.runtimeLimit(u); os.Getenv("GOMEMLIMIT") == "" && differs(limit, want, p.Limit/64) {
			limit = want
			debug.SetMemoryLimit(limit)
		}
		if u.resident > p.Limit && time.Since(warned) > warnEvery {
			log.Warn("the node holds more than its --memory-limit", "resident_bytes", u.resident, "live_heap_bytes", u.live, "limit_bytes", p.Limit)
			warned = time.Now()
		}
		if u.resident > p.Limit/2 {
			time.Sleep(lookCloselyEvery)
		} else {
			time.Sleep(lookEvery)
		}
	}
}

func differs(a, b, by int64) bool { return max(a-b, b-a) > by }

// gcPercent has the collector wait for a good amount of new garbage. A node's heap is small and busy,
// so by default it would collect many times a second, and each collection shows in the latency of reads.
func (p Plan) gcPercent(u usage) int64 {
	headroom := min(p.Rows/2, mostHeadroom)
	return max(100, 100*headroom/max(u.live, headroom/8, 1))
}

// runtimeLimit returns what is left for Go's runtime beside the program's text, the row cache, and the store's blocks in a build with cgo.
func (p Plan) runtimeLimit(u usage) int64 {
	outside := u.resident - u.runtime
	if u.resident <= p.Limit/2 { // the rows may fill up before the next look
		outside = max(outside, p.Rows)
	}
	// A limit close to what is alive would have the collector run without a break.
	return max(p.Limit-max(p.Limit/marginPart, leastMargin)-max(outside, 0), u.live+u.live/8+u.overhead)
}

func measure() (u usage) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	u = usage{runtime: value(0) - value(1), live: value(2), overhead: value(3) + value(4)}
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Statm(); err == nil {
			u.resident = int64(stat.Resident) * int64(os.Getpagesize())
		}
	}
	return u
}
