package ration

import (
	"os"

	"golang.org/x/sys/unix"
)

const canWriteBack = true

// writeBack waits until the disk has taken a part of a file, and reports whether it could.
func writeBack(f *os.File, at int64, bytes int) bool {
	return unix.SyncFileRange(int(f.Fd()), at, int64(bytes), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil
}
