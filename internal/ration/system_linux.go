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

// BytesRead returns how much this process has had from disks, and not from the kernel's memory.
func BytesRead() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return int64(usage.Inblock) * 512            //nolint:unconvert // it has 32 bits on some machines
}
