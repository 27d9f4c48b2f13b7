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

func untilRoom(op func() error) error {
	for {
		if err := op(); !errors.Is(err, syscall.ENOSPC) {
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
