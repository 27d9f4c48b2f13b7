package upkeep

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/host"
)

// The ballast is as large as the store's memtables may be, but no more than a part of the store's files or of the disk.
const (
	ballastStep, mostBallast          = 8 << 20, 256 << 20
	ballastStorePart, ballastDiskPart = 2, 30
	// A try that fails takes all the room while it lasts, so the next waits for ballastRest times as long.
	ballastRest, longestBallastRest = 10, 20 * time.Second
)

// ballast holds the room that a node needs to delete a table. The disk guard keeps such room too, but a quota does not show in the free space that it watches.
// Its files have no names, so they go with the process.
type ballast struct {
	files   []vfs.File
	retryAt time.Time
	spent   atomic.Bool // the node has met a limit that it cannot see, and has yet to get the room back
}

// keepBallast takes one step. short says that some write has found no room.
func (k *Keeper) keepBallast(disk vfs.DiskUsage, dir string, storeBytes int64, short bool) {
	want := min(storeBytes/ballastStorePart, int64(disk.TotalBytes)/ballastDiskPart, mostBallast)
	guarded := isGuarded(disk, want-int64(len(k.ballast.files))*ballastStep)
	switch {
	case short:
		k.ballast.spent.Store(!guarded)
		k.ballast.shrinkTo(0)
	case guarded:
		k.ballast.spent.Store(false)
	case time.Now().After(k.ballast.retryAt):
		k.ballast.spent.Store(host.DiskIsFull(k.ballast.resize(k.FS, k.FS.PathJoin(dir, "ballast"), want)))
	}
	k.Host.WantRoom(k.ballast.spent.Load())
}

// resize gives up all of the ballast if it cannot have as much as it should.
func (b *ballast) resize(fs vfs.FS, path string, bytes int64) error {
	steps, began := int(bytes/ballastStep), time.Now()
	for b.shrinkTo(steps); len(b.files) < steps; {
		file, err := occupyUnnamed(fs, path, ballastStep)
		if err != nil {
			b.shrinkTo(0)
			b.retryAt = time.Now().Add(min(ballastRest*time.Since(began), longestBallastRest))
			return err
		}
		b.files = append(b.files, file)
	}
	return nil
}

func (b *ballast) shrinkTo(steps int) {
	for len(b.files) > steps {
		last := len(b.files) - 1
		_ = b.files[last].Close() // nobody needs what it has
		b.files = b.files[:last]
	}
}
