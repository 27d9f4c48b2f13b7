package governor

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/ration"
)

// slowDiskShare is how much of a slow disk's time background work gets. Latency alone would let that fill it,
// since on such a disk a compaction raises the baseline several times over.
const slowDiskShare = 0.25

// disk hands out a slow disk's time.
type disk struct {
	*ration.Disk
	queue queue
}

// SlowDisk reports whether work on the disk should call WaitForDisk.
func (g *Governor) SlowDisk() bool { return g.disk.Slow() }

// WaitForDisk returns when background work may read or write so many bytes.
func (g *Governor) WaitForDisk(ctx context.Context, bytes int64) error {
	return g.disk.queue.wait(ctx, Everyone, time.Duration(g.disk.Price()*float64(bytes)))
}

// limit is given the share of all background work, and how long that may hold up a request.
func (d *disk) limit(share float64, margin time.Duration) {
	if share > restShare {
		share = slowDiskShare
	}
	d.queue.setShare(share, margin)
}
