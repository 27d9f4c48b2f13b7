package export

import (
	"os"

	"golang.org/x/sys/unix"
)

// readNothingAhead asks the kernel to read no more of a file than it is asked for.
func readNothingAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }
