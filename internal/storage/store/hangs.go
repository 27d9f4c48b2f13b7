package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/threads"
)

const (
	// ReadHangTime in one read shows that the disk has stopped, at least for that file.
	ReadHangTime = 5 * time.Second
	// WriteHangTime is longer, since one sync may carry a whole file, and no request waits for it at first.
	WriteHangTime = 20 * time.Second
)

// Hangs reports whether a read or a write of the store's files has had no answer for a long time. A full disk does answer.
// It times them from when it first finds them under way, so it must be called often, with one clock.
func (s *Store) Hangs(now time.Duration) bool {
	reading, writing := s.pacer.reads.longest(now), s.pacer.writes.longest(now)
	return reading > ReadHangTime || writing > WriteHangTime
}

// diskCalls counts the calls that are under way, by the look after which they began. So a call takes no lock, and reads no clock.
type diskCalls struct {
	latest atomic.Pointer[cohort] // nil until the first call

	mu      sync.Mutex
	earlier []*cohort // oldest first
}

type cohort struct {
	running atomic.Int64
	closed  time.Duration
}

func (c *diskCalls) begin() *cohort {
	for {
		own := c.latest.Load()
		if own == nil {
			c.latest.CompareAndSwap(nil, new(cohort))
			continue
		}
		own.running.Add(1)
		if c.latest.Load() == own { // or else a look may have dropped it as empty
			return own
		}
		own.end()
	}
}

func (c *cohort) end() { c.running.Add(-1) }

// longest returns for how long some call has been seen to be under way.
func (c *diskCalls) longest(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.latest.Load(); last != nil && last.running.Load() > 0 {
		c.latest.Store(new(cohort))
		last.closed, c.earlier = now, append(c.earlier, last)
	}
	c.earlier = slices.DeleteFunc(c.earlier, func(c *cohort) bool { return c.running.Load() == 0 })
	if len(c.earlier) == 0 {
		return 0
	}
	return now - c.earlier[0].closed
}

// countedFS counts the calls to a disk. It lies below every layer that waits on purpose.
type countedFS struct {
	vfs.FS
	reads, writes *diskCalls
}

func (fs countedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer fs.reads.begin().end()
	return fs.watch(fs.FS.Open(name, opts...))
}

func (fs countedFS) OpenDir(name string) (vfs.File, error) { return fs.watch(fs.FS.OpenDir(name)) }

func (fs countedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.writes.begin().end()
	return fs.watch(fs.FS.Create(name, category))
}

func (fs countedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	defer fs.writes.begin().end()
	return fs.watch(fs.FS.OpenReadWrite(name, category, opts...))
}

func (fs countedFS) Unwrap() vfs.FS { return fs.FS }

func (fs countedFS) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &countedFile{file, fs.reads, fs.writes}, nil
}

type countedFile struct {
	vfs.File
	reads, writes *diskCalls
}

func (f *countedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.reads.begin().end()
	began := time.Now()
	n, err := f.File.ReadAt(p, offset)
	threads.NoteRead(time.Since(began))
	return n, err
}

func (f *countedFile) Prefetch(offset, length int64) error {
	defer f.reads.begin().end()
	return f.File.Prefetch(offset, length)
}

func (f *countedFile) Write(p []byte) (int, error) {
	defer f.writes.begin().end()
	return f.File.Write(p)
}

func (f *countedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.writes.begin().end()
	return f.File.WriteAt(p, offset)
}

func (f *countedFile) Sync() error {
	defer f.writes.begin().end()
	return f.File.Sync()
}

func (f *countedFile) SyncData() error {
	defer f.writes.begin().end()
	return f.File.SyncData()
}

func (f *countedFile) SyncTo(length int64) (bool, error) {
	defer f.writes.begin().end()
	return f.File.SyncTo(length)
}
