package disktest

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Small is a file system that refuses to grow beyond its size.
type Small struct {
	vfs.FS
	Size atomic.Int64
	full error
}

// NewSmall limits a file system, which then answers writes that do not fit with full.
func NewSmall(fs vfs.FS, size int64, full error) *Small {
	s := &Small{FS: fs, full: full}
	s.Size.Store(size)
	return s
}

// Used returns the bytes of all files.
func (s *Small) Used() int64 { return s.bytesIn("/") }

func (s *Small) bytesIn(dir string) (bytes int64) {
	names, _ := s.List(dir) // what has just been deleted takes no room
	for _, name := range names {
		path := s.PathJoin(dir, name)
		if info, err := s.Stat(path); err == nil && info.IsDir() {
			bytes += s.bytesIn(path)
		} else if err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// GetDiskUsage implements [vfs.FS].
func (s *Small) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size, used := s.Size.Load(), s.Used()
	return vfs.DiskUsage{TotalBytes: uint64(size), UsedBytes: uint64(used), AvailBytes: uint64(max(size-used, 0))}, nil
}

// Create implements [vfs.FS].
func (s *Small) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.limit(s.FS.Create(path, category))
}

// OpenReadWrite implements [vfs.FS].
func (s *Small) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return s.limit(s.FS.OpenReadWrite(path, category, opts...))
}

func (s *Small) limit(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return smallFile{f, s}, nil
}

func (s *Small) fits(bytes int64) bool { return bytes <= 0 || s.Used()+bytes <= s.Size.Load() }

type smallFile struct {
	vfs.File
	fs *Small
}

func (f smallFile) Write(p []byte) (int, error) {
	if !f.fs.fits(int64(len(p))) {
		return 0, f.fs.full
	}
	return f.File.Write(p)
}

func (f smallFile) WriteAt(p []byte, offset int64) (int, error) {
	if info, err := f.Stat(); err == nil && !f.fs.fits(offset+int64(len(p))-info.Size()) {
		return 0, f.fs.full
	}
	return f.File.WriteAt(p, offset)
}
