package governor

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// diskTimings is how many of the last writes say how quick the disk is.
const diskTimings = 15

// diskGauge knows how long the disk takes for a byte, with whatever else it has to do.
type diskGauge struct {
	price atomic.Uint64 // the bits of a float64

	mu     sync.Mutex
	recent []float64
}

// NoteDisk says how long the disk itself took to write so many bytes.
func (g *Governor) NoteDisk(bytes int, took time.Duration) {
	d := &g.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recent = append(d.recent[max(0, len(d.recent)+1-diskTimings):], float64(took)/float64(bytes))
	sorted := slices.Sorted(slices.Values(d.recent))
	d.price.Store(math.Float64bits(sorted[(len(sorted)-1)/2]))
}

// DiskNanosPerByte returns the median of what NoteDisk was lately told, or zero.
// Work that would keep the disk busy for longer than a core should give that time as its cost.
func (g *Governor) DiskNanosPerByte() float64 { return math.Float64frombits(g.disk.price.Load()) }
