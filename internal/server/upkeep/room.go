package upkeep

import (
	"crypto/rand"
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// keepRoom holds room on the disk for two needs: the [ballast] for this process, and the [reserve] for the start of the next.
func (k *Keeper) keepRoom() {
	defer k.ballast.shrinkTo(0)
	for wait.For(k.ctx, surveyEvery) == nil {
		disk, err := k.FS.GetDiskUsage(k.Dir)
		if err != nil {
			continue
		}
		dir, storeBytes := k.Host.Store.Footprint()
		short := k.Host.DiskIsFull() || k.Host.Store.CompactionsMeetQuota()
		if !short && !k.ballast.spent.Load() { // or else it would take what the ballast has given
			k.keepReserve(disk, storeBytes+k.Host.Log.Size())
		}
		if k.feed == nil { // an export node makes room by dropping its observers
			k.keepBallast(disk, dir, storeBytes, short)
		}
	}
}

// isGuarded reports whether the disk guard would act once some more bytes were taken.
func isGuarded(disk vfs.DiskUsage, taken int64) bool {
	return control.PressureOf(meta.Load{DiskBytes: int64(disk.TotalBytes), DiskFree: int64(disk.AvailBytes) - taken}) > control.Roomy
}

// occupyUnnamed returns a file that takes some room until it is closed.
func occupyUnnamed(fs vfs.FS, path string, bytes int64) (vfs.File, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(fs.Remove(path), occupy(file, bytes)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// occupy makes a file take some room. Some file systems cannot reserve that, and others only say that they have.
// There it is written, with bytes that cannot be compressed or shared.
func occupy(file vfs.File, bytes int64) error {
	err := file.Preallocate(0, bytes)
	taken, onDisk := bytesTaken(file)
	if host.DiskIsFull(err) || err == nil && (!onDisk || taken >= bytes) {
		return err
	}
	if _, err := io.CopyN(io.NewOffsetWriter(file, taken), rand.Reader, bytes-taken); err != nil {
		return err
	}
	return file.SyncData() // a file server may count them only now
}

// bytesTaken returns the room that a file takes, which for one in memory is its size.
func bytesTaken(file vfs.File) (bytes int64, onDisk bool) {
	const blockBytes = 512
	info, err := file.Stat()
	if err != nil {
		return 0, true
	}
	if stat, onDisk := info.Sys().(*syscall.Stat_t); onDisk {
		return stat.Blocks * blockBytes, true
	}
	return info.Size(), false
}
