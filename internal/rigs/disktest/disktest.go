// Package disktest is a file system for tests that treats a failed sync as Linux does.
//
// The pages that could not be written stay in the page cache, but are marked clean. So reads still see
// them, and the next sync succeeds without writing them. They reach the disk only if they are written again.
package disktest

import (
	"io"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// pageBytes is small, so that a test's few records span several pages.
const pageBytes = 64

// FS is a file system in memory. Changes to its directories are durable at once.
type FS struct {
	vfs.FS // the page cache

	mu     sync.Mutex
	inodes map[string]*inode
	fails  func(path string) bool
}

type inode struct {
	disk  []byte
	dirty map[int64]bool // by page number
}

// New returns an empty file system.
func New() *FS { return &FS{FS: vfs.NewMem(), inodes: map[string]*inode{}} }

// FailSyncs makes a sync fail with EIO if fails picks the path by which its file was opened. Nil ends that.
func (fs *FS) FailSyncs(fails func(path string) bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.fails = fails
}

// AfterPowerCut returns a new file system with what is on this one's disk.
func (fs *FS) AfterPowerCut() *FS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	next := New()
	for path, n := range fs.inodes {
		must.Do(next.MkdirAll(fs.PathDir(path), 0o700))
		f := must.Get(next.Create(path, vfs.WriteCategoryUnspecified))
		must.Get(f.Write(slices.Clone(n.disk)))
		must.Do(f.Sync(), f.Close())
	}
	return next
}

// Lock locks nothing, so that a test can start a program again without closing it, as after a kill.
func (fs *FS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create implements [vfs.FS].
func (fs *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.inodes, path)
	f, err := fs.FS.Create(path, category)
	return fs.track(path, f, err)
}

// OpenReadWrite implements [vfs.FS].
func (fs *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f, err := fs.FS.OpenReadWrite(path, category, opts...)
	return fs.track(path, f, err)
}

func (fs *FS) track(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if fs.inodes[path] == nil {
		fs.inodes[path] = &inode{dirty: map[int64]bool{}}
	}
	return &file{File: f, fs: fs, path: path, inode: fs.inodes[path]}, nil
}

// Rename implements [vfs.FS], for files only.
func (fs *FS) Rename(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	err := fs.FS.Rename(from, to)
	if err == nil {
		fs.inodes[to] = fs.inodes[from]
		delete(fs.inodes, from)
	}
	return err
}

// Remove implements [vfs.FS].
func (fs *FS) Remove(path string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.inodes, path)
	return fs.FS.Remove(path)
}

type file struct {
	vfs.File
	fs     *FS
	path   string
	inode  *inode
	offset int64 // of the next Write
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	for page := offset / pageBytes; len(p) > 0 && page*pageBytes < offset+int64(len(p)); page++ {
		f.inode.dirty[page] = true
	}
	return f.File.WriteAt(p, offset)
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := f.inode
	defer clear(n.dirty)
	if f.fs.fails != nil && f.fs.fails(f.path) {
		return syscall.EIO
	}
	size := must.Get(f.Stat()).Size()
	n.disk = append(n.disk, make([]byte, size-int64(len(n.disk)))...)
	for page := range n.dirty {
		must.Get(f.ReadAt(n.disk[page*pageBytes:min((page+1)*pageBytes, size)], page*pageBytes))
	}
	return nil
}
