package store

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskPause = 200 * time.Millisecond

// patientFS waits for room when the disk is full. Pebble would otherwise spin on a failed
// flush, and end the process on a failed write to its manifest.
type patientFS struct{ vfs.FS }

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func untilRoom(op func() error) error {
	for {
		if err := op(); !isFull(err) {
			return err
		}
		time.Sleep(fullDiskPause)
	}
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := untilRoom(func() (err error) {
		file, err = fs.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return patientFile{file}, nil
}

func (fs patientFS) Link(from, to string) error {
	return untilRoom(func() error { return fs.FS.Link(from, to) })
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct{ vfs.File }

func (f patientFile) Write(p []byte) (written int, err error) {
	err = untilRoom(func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

// Some file systems find that they are full only in a sync. That cannot be repeated, since the
// kernel may have dropped the pages. Pebble starts the file afresh, and the pause keeps it from spinning.
func pauseIfFull(err error) error {
	if isFull(err) {
		time.Sleep(fullDiskPause)
	}
	return err
}

func (f patientFile) Sync() error     { return pauseIfFull(f.File.Sync()) }
func (f patientFile) SyncData() error { return pauseIfFull(f.File.SyncData()) }

func (f patientFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, pauseIfFull(err)
}
