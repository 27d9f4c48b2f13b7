package governor

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	// diskTimings is how many of the last writes say how quick the disk is.
	diskTimings = 15
	// A slow disk takes at least this many nanoseconds for a byte: 0.8 ms for 64 KiB.
	slowDiskPrice = 12
	// slowDiskShare is how much of its time that background work gets. Latency alone would let that fill it,
	// since on such a disk a compaction raises the baseline several times over.
	slowDiskShare = 0.25
)

// disk knows how long the node's disk takes for a byte.
type disk struct {
	queue  queue
	quick  atomic.Uint64 // the bits of a float64: what the quicker ones of recent took, which had little to wait behind
	stalls wait.Stalls

	mu     sync.Mutex
	recent []float64
}

// NoteDisk says how long the disk itself took to write so many bytes.
func (g *Governor) NoteDisk(bytes int, took time.Duration) {
	d := &g.disk
	d.stalls.Note(time.Now(), took)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recent = append(d.recent[max(0, len(d.recent)+1-diskTimings):], float64(took)/float64(bytes))
	sorted := slices.Sorted(slices.Values(d.recent))
	d.quick.Store(math.Float64bits(sorted[len(sorted)/5]))
}

// SlowDisk reports whether work on the disk should call WaitForDisk.
func (g *Governor) SlowDisk() bool { return g.disk.price() >= slowDiskPrice }

// WaitForDisk returns when background work may read or write so many bytes.
func (g *Governor) WaitForDisk(ctx context.Context, bytes int64) error {
	return g.disk.queue.wait(ctx, Everyone, time.Duration(g.disk.price()*float64(bytes)))
}

// price returns the nanoseconds that a byte takes. A disk that stalls counts as slow, however quick it is in between.
func (d *disk) price() float64 {
	price := math.Float64frombits(d.quick.Load())
	if level := d.stalls.Level(time.Now()); level > 0 {
		return max(price, float64(int(slowDiskPrice)<<(level-1)))
	}
	return price
}

// limit is given the share of all background work, and how long that may hold up a request.
func (d *disk) limit(share float64, margin time.Duration) {
	if share > restShare {
		share = slowDiskShare
	}
	d.queue.setShare(share, margin)
}
