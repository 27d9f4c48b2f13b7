package whole

import (
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	// diskBytes is small, so that the log's segments are too. A file in memory is copied whole at each sync.
	diskBytes = 256 << 20
	// freeBytes is well above the disk guard's reserve, but too little for the store to rest during a flush.
	// A replica may hold its mutex while it waits for one, and virtual time would then never end the rest.
	freeBytes = 120 << 20
)

// Image is the contents of a disk at one moment. It can be put back any number of times, on any machine.
type Image struct{ files *vfs.MemFS }

// disk is one process's file system. When the process ends it keeps this one, and the machine goes on with a copy.
// So whatever goroutines it has left can do no harm.
type disk struct {
	*vfs.MemFS
	mu sync.Mutex // held for each change, and to make a copy

	fuse atomic.Int64 // how many more syncs are begun before blow is called; zero for no limit
	blow func()

	stalledTo atomic.Pointer[time.Time] // before which no sync of the Raft log ends

	noRoom   *atomic.Pointer[regexp.Regexp] // the machine's: see [Machine.LeaveNoRoomFor]
	capacity *atomic.Pointer[capacity]      // likewise: see [Machine.LeaveRoom]
}

func newDisk(from Image) *disk {
	d := &disk{MemFS: from.files.CrashClone(vfs.CrashCloneCfg{}), noRoom: new(atomic.Pointer[regexp.Regexp]), capacity: new(atomic.Pointer[capacity])}
	d.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: freeBytes})
	return d
}

// afterPowerCut returns all that was synced, and none, some or all of the other blocks and names.
func (d *disk) afterPowerCut(rng *rand.Rand) Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Image{d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})}
}

// afterKill returns all that was written, as it is once the kernel has written it back.
func (d *disk) afterKill() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := vfs.NewCrashableMem()
	must.Get(vfs.Clone(d.MemFS, files, "/", "/", vfs.CloneSync))
	return Image{files}
}

func (d *disk) change(f func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return f()
}

func (d *disk) open(f func() (vfs.File, error)) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	opened, err := f()
	if err != nil {
		return nil, err
	}
	return file{opened, d}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if paths := d.noRoom.Load(); paths != nil && paths.MatchString(name) {
		return nil, &os.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return d.open(func() (vfs.File, error) { return d.MemFS.Create(name, category) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.open(func() (vfs.File, error) { return d.MemFS.OpenReadWrite(name, category, options...) })
	if err != nil {
		return nil, err
	}
	return logFile{opened, d}, nil
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.MemFS.OpenDir(name) })
}

func (d *disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.MemFS.ReuseForWrite(from, to, category) })
}

func (d *disk) Lock(name string) (io.Closer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.Lock(name)
}

func (d *disk) Link(from, to string) error {
	return d.change(func() error { return d.MemFS.Link(from, to) })
}

func (d *disk) Rename(from, to string) error {
	return d.change(func() error { return d.MemFS.Rename(from, to) })
}

func (d *disk) Remove(name string) error {
	return d.change(func() error { return d.MemFS.Remove(name) })
}

func (d *disk) RemoveAll(name string) error {
	return d.change(func() error { return d.MemFS.RemoveAll(name) })
}

func (d *disk) MkdirAll(dir string, mode os.FileMode) error {
	return d.change(func() error { return d.MemFS.MkdirAll(dir, mode) })
}

type file struct {
	vfs.File
	disk *disk
}

func (f file) Write(p []byte) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if err := f.disk.fit(f.File, func(size int64) int64 { return size + int64(len(p)) }); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f file) WriteAt(p []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if err := f.disk.fit(f.File, func(int64) int64 { return at + int64(len(p)) }); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, at)
}

func (f file) Sync() error {
	if f.disk.fuse.Load() > 0 && f.disk.fuse.Add(-1) == 0 {
		f.disk.blow()
	}
	return f.disk.change(f.File.Sync)
}

func (f file) SyncData() error { return f.Sync() }

// logFile is one that is written in place, as the Raft log's are.
type logFile file

func (f logFile) SyncData() error {
	if end := f.disk.stalledTo.Load(); end != nil {
		time.Sleep(time.Until(*end))
	}
	return f.File.SyncData()
}
