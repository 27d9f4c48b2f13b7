package whole

import (
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LeaveRoom has the disk count the bytes of its files from now on, and leaves it so many more than they have, as if another program took the rest.
// What the node deletes, it can use again. A hidden limit is like a quota, which does not show in the free space.
func (m *Machine) LeaveRoom(bytes int64, hidden bool) {
	m.do("leave room", func() {
		var files vfs.FS = m.stored.files
		if m.process != nil {
			files = m.process.disk.MemFS
		}
		m.capacity.Store(&capacity{bytesUnder(files, "/") + bytes, hidden})
	}, ": ", bytes)
}

// capacity is the most that a disk's files may have together.
type capacity struct {
	bytes  int64
	hidden bool
}

func bytesUnder(files vfs.FS, path string) (bytes int64) {
	info, err := files.Stat(path)
	if err != nil { // it has just been removed
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		bytes += bytesUnder(files, files.PathJoin(path, name))
	}
	return bytes
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.MemFS.GetDiskUsage(path)
	if limit := d.capacity.Load(); limit != nil && !limit.hidden {
		usage.AvailBytes = min(usage.AvailBytes, uint64(max(limit.bytes-bytesUnder(d.MemFS, "/"), 0)))
	}
	return usage, err
}

// fit fails unless the disk has room for a file to reach the length that end makes of its present one.
func (d *disk) fit(f vfs.File, end func(size int64) int64) error {
	limit := d.capacity.Load()
	if limit == nil {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if more := end(info.Size()) - info.Size(); more > 0 && bytesUnder(d.MemFS, "/")+more > limit.bytes {
		return &os.PathError{Op: "write", Path: info.Name(), Err: syscall.ENOSPC}
	}
	return nil
}

// Preallocate only checks for the room.
func (f file) Preallocate(at, length int64) error {
	return f.disk.fit(f.File, func(int64) int64 { return at + length })
}

// Truncate only lengthens a file, and only on a disk that counts bytes. On any other, a node's reserve takes no memory.
func (f logFile) Truncate(size int64) error {
	if f.disk.capacity.Load() == nil {
		return nil
	}
	_, err := f.WriteAt([]byte{0}, size-1)
	return err
}
