package export

import (
	"os"

	"golang.org/x/sys/unix"
)

// readNothingAhead asks the kernel to read no more of a file than it is asked for.
func readNothingAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// bytesRead returns how much this process has had from disks, and not from the kernel's memory.
func bytesRead() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return int64(usage.Inblock) * 512            //nolint:unconvert // it has 32 bits on some machines
}
