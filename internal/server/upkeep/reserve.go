package upkeep

import (
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/host"
)

const (
	reserveName = "reserve"
	// The reserve is at least what a small store needs to open, and at most a segment of the log and a large store's manifest.
	leastReserve, manifestRoom = 1 << 20, 16 << 20
	reserveStep                = 64 << 10
)

// reserve is a file that holds the room which a node needs to start. Peers that have restarted too wait for that start,
// so one disk that another program has filled would otherwise stop their ranges. Unlike the [ballast], it outlasts the process.
type reserve struct {
	bytes   int64 // that this process has made sure of
	retryAt time.Time
}

// LogSegmentBytes is the size of the log's segments. One is allocated whole, so it must be small compared with the free space at which the disk guard acts.
func LogSegmentBytes(disk vfs.DiskUsage) uint64 { return min(max(disk.TotalBytes/256, 1<<20), 64<<20) }

func mostReserve(disk vfs.DiskUsage) int64 {
	segment := int64(LogSegmentBytes(disk))
	return segment + min(segment, manifestRoom)
}

// reserveFor returns the reserve of a node whose store and log have some bytes. It doubles as they grow, so a small node pays little.
func reserveFor(disk vfs.DiskUsage, stored int64) int64 {
	bytes := int64(leastReserve)
	for bytes < stored {
		bytes *= 2
	}
	return min(bytes, mostReserve(disk))
}

func (k *Keeper) keepReserve(disk vfs.DiskUsage, stored int64) {
	want := reserveFor(disk, stored)
	if k.reserve.bytes >= want || time.Now().Before(k.reserve.retryAt) {
		return
	}
	var err error
	if k.reserve.bytes, err = growReserve(k.FS, k.Dir, want, int64(disk.AvailBytes)); k.reserve.bytes < want {
		k.reserve.retryAt = time.Now().Add(longestBallastRest)
	}
	if err != nil && !host.DiskIsFull(err) {
		k.Logger.Warn("could not keep room for the node's next start", "error", err)
	}
}

// growReserve durably brings the file towards a size, and returns the size that it has. It leaves the node as much room as it takes.
func growReserve(fs vfs.FS, dir string, want, free int64) (_ int64, err error) {
	file, err := fs.OpenReadWrite(fs.PathJoin(dir, reserveName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	held, _ := bytesTaken(file)
	// A quota does not show in the free space, so only a try tells.
	for want = min(want, (held+free)/2); want >= held+reserveStep; want /= 2 {
		if err = hasRoom(fs, dir, 2*want-held); !host.DiskIsFull(err) {
			break
		}
	}
	if err != nil || want < held+reserveStep {
		return held, err
	}
	if err := occupy(file, want); err != nil {
		return held, err
	}
	if sized, ok := file.(interface{ Truncate(int64) error }); ok {
		err = sized.Truncate(want) // room that is reserved beyond a file's end does not show in its size
	}
	folder, failure := fs.OpenDir(dir)
	if failure != nil {
		return held, failure
	}
	return want, errors.Join(err, file.Sync(), folder.Sync(), folder.Close())
}

// hasRoom fails unless so many bytes can be taken.
func hasRoom(fs vfs.FS, dir string, bytes int64) error {
	file, err := occupyUnnamed(fs, fs.PathJoin(dir, reserveName+".try"), bytes)
	if err != nil {
		return err
	}
	return file.Close()
}

// SpendReserve deletes a node's reserve, if the disk does not have as much room without that. It is only for a start.
func SpendReserve(fs vfs.FS, dir string, log *slog.Logger) {
	path := fs.PathJoin(dir, reserveName)
	info, err := fs.Stat(path)
	if err != nil || !host.DiskIsFull(hasRoom(fs, dir, max(info.Size(), leastReserve))) {
		return
	}
	if err := fs.Remove(path); err != nil {
		log.Warn("the disk is full, and the node could not delete its reserve", "error", err)
		return
	}
	log.Warn("the disk is full, so the node has deleted its reserve to start. It makes another as it gets room", "file", path, "bytes", info.Size())
	if folder, err := fs.OpenDir(dir); err == nil { // some file systems free the room only once its release is durable
		_ = errors.Join(folder.Sync(), folder.Close()) // the start itself will say what is wrong
	}
}
