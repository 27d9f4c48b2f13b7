package cache

import (
	"os"

	"golang.org/x/sys/unix"
)

// readNothingAhead asks the kernel to read no more of a file than it is asked for.
func readNothingAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// startWriteBack asks the kernel to hand part of a file to the disk now. That makes nothing durable.
func startWriteBack(f *os.File, at int64, bytes int) {
	_ = unix.SyncFileRange(int(f.Fd()), at, int64(bytes), unix.SYNC_FILE_RANGE_WRITE)
}

// awaitWriteBack waits until the disk has taken that part.
func awaitWriteBack(f *os.File, at int64, bytes int) {
	_ = unix.SyncFileRange(int(f.Fd()), at, int64(bytes), unix.SYNC_FILE_RANGE_WAIT_AFTER)
}
