package upkeep

import (
	"crypto/rand"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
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

func (k *Keeper) keepBallast() {
	defer k.ballast.shrinkTo(0)
	for wait.For(k.ctx, surveyEvery) == nil {
		dir, size := k.Host.Store.Footprint()
		disk, err := k.FS.GetDiskUsage(k.Dir)
		if err != nil {
			continue
		}
		want := min(size/ballastStorePart, int64(disk.TotalBytes)/ballastDiskPart, mostBallast)
		lacking := want - int64(len(k.ballast.files))*ballastStep
		guarded := control.PressureOf(meta.Load{DiskBytes: int64(disk.TotalBytes), DiskFree: int64(disk.AvailBytes) - lacking}) > control.Roomy
		switch {
		case k.Host.DiskIsFull() || k.Host.Store.CompactionsMeetQuota():
			k.ballast.spent.Store(!guarded)
			k.ballast.shrinkTo(0)
		case k.OwesTails(): // which may need the room
			k.ballast.shrinkTo(0)
		case guarded:
			k.ballast.spent.Store(false)
		case time.Now().After(k.ballast.retryAt):
			k.ballast.spent.Store(host.DiskIsFull(k.ballast.resize(k.FS, k.FS.PathJoin(dir, "ballast"), want)))
		}
		k.Host.WantRoom(k.ballast.spent.Load())
	}
}

// resize gives up all of the ballast if it cannot have as much as it should.
func (b *ballast) resize(fs vfs.FS, path string, bytes int64) error {
	steps, began := int(bytes/ballastStep), time.Now()
	for b.shrinkTo(steps); len(b.files) < steps; {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			b.files = append(b.files, file)
			err = errors.Join(fs.Remove(path), occupy(file))
		}
		if err != nil {
			b.shrinkTo(0)
			b.retryAt = time.Now().Add(min(ballastRest*time.Since(began), longestBallastRest))
			return err
		}
	}
	return nil
}

// occupy makes a file take one step of room. Some file systems cannot reserve that, and others only say that they have.
// There it is written, with bytes that cannot be compressed or shared.
func occupy(file vfs.File) error {
	err := file.Preallocate(0, ballastStep)
	if host.DiskIsFull(err) || err == nil && !lacksBlocks(file) {
		return err
	}
	if _, err := io.CopyN(file, rand.Reader, ballastStep); err != nil {
		return err
	}
	return file.SyncData() // a file server may count them only now
}

func lacksBlocks(file vfs.File) bool {
	const blockBytes = 512
	info, err := file.Stat()
	if err != nil {
		return true
	}
	stat, onDisk := info.Sys().(*syscall.Stat_t)
	return onDisk && stat.Blocks*blockBytes < ballastStep
}

func (b *ballast) shrinkTo(steps int) {
	for len(b.files) > steps {
		last := len(b.files) - 1
		_ = b.files[last].Close() // nobody needs what it has
		b.files = b.files[:last]
	}
}
