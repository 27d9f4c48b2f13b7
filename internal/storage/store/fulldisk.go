package store

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/host"
)

const (
	fullDiskPause = 200 * time.Millisecond
	// crampedFor is how long the store goes carefully after a compaction has found no room.
	crampedFor = 30 * time.Second

	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
	flushWrites      vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// shortage is what the store has found out about a full disk.
type shortage struct {
	waiting atomic.Int32              // writes that wait for room
	failed  atomic.Pointer[time.Time] // when a compaction last ran out of room
	unseen  atomic.Bool               // the free space did not show why, and no compaction has written its files since
}

func (s *shortage) cramped() bool {
	at := s.failed.Load()
	return at != nil && time.Since(*at) < crampedFor
}

// Full reports whether a flush, or a write to the manifest, is waiting for room.
func (s *Store) Full() bool { return s.pacer.shortage.waiting.Load() > 0 }

// CompactionsMeetQuota reports whether compactions fail for want of room although the disk seems to have it.
func (s *Store) CompactionsMeetQuota() bool {
	return s.pacer.shortage.unseen.Load() && s.pacer.shortage.cramped()
}

// patientFS waits for room when the disk is full. Pebble would otherwise spin on a failed flush, and end the process on a
// failed write to its manifest. A compaction fails instead, since its output may be the very room that the others wait for.
type patientFS struct {
	vfs.FS
	dir    string
	pacer  *pacer
	logger *slog.Logger
}

func (fs patientFS) untilRoom(op func() error) error {
	err := op()
	if !host.DiskIsFull(err) {
		return err
	}
	fs.logger.Error("the disk is full: the store waits for room", "error", err)
	fs.pacer.shortage.waiting.Add(1)
	defer fs.pacer.shortage.waiting.Add(-1)
	for host.DiskIsFull(err) {
		time.Sleep(fullDiskPause)
		err = op()
	}
	return err
}

// orGiveUp runs a compaction's operation. Pebble deletes the output of a compaction that fails, and begins another at once.
func (fs patientFS) orGiveUp(op func() error) error {
	err := op()
	if host.DiskIsFull(err) {
		disk, unmeasured := fs.GetDiskUsage(fs.dir)
		fs.pacer.shortage.unseen.Store(unmeasured == nil && disk.AvailBytes > mostUnitBytes)
		fs.pacer.shortage.failed.Store(new(time.Now()))
	}
	return pauseIfFull(err)
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	try := fs.untilRoom
	if category == compactionWrites {
		try = fs.orGiveUp
	}
	var file vfs.File
	err := try(func() (err error) {
		file, err = fs.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	created := &patientFile{File: file, try: try}
	if category == compactionWrites {
		created.begin = func() error { return fs.checkFit(name) }
	}
	return created, nil
}

// checkFit keeps a compaction that is too large from filling the disk again and again.
// One that frees deleted records may write far less than it reads, so it is always tried.
func (fs patientFS) checkFit(file string) error {
	if !fs.pacer.shortage.cramped() {
		return nil
	}
	needs := fs.pacer.compactionGate.needs(file)
	if disk, err := fs.GetDiskUsage(fs.dir); err == nil && needs > disk.AvailBytes {
		return pauseIfFull(fmt.Errorf("a compaction of %d bytes has to wait: %w", needs, syscall.ENOSPC))
	}
	return nil
}

func (fs patientFS) Link(from, to string) error {
	return fs.untilRoom(func() error { return fs.FS.Link(from, to) })
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct {
	vfs.File
	try   func(func() error) error
	begin func() error // nil once it has let the first write through
}

func (f *patientFile) Write(p []byte) (written int, err error) {
	if f.begin != nil {
		if err := f.begin(); err != nil {
			return 0, err
		}
		f.begin = nil
	}
	err = f.try(func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

// Some file systems find that they are full only in a sync. That cannot be repeated, since the
// kernel may have dropped the pages. Pebble starts the file afresh, and the pause keeps it from spinning.
func pauseIfFull(err error) error {
	if host.DiskIsFull(err) {
		time.Sleep(fullDiskPause)
	}
	return err
}

func (f *patientFile) Sync() error     { return pauseIfFull(f.File.Sync()) }
func (f *patientFile) SyncData() error { return pauseIfFull(f.File.SyncData()) }

func (f *patientFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, pauseIfFull(err)
}
