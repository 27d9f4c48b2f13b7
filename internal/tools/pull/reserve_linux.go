package pull

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// reserve sets aside room for a file to grow to a size, where its file system can, and leaves its bytes as they are.
func reserve(f *os.File, size int64) error {
	if err := checkRoom(f, size); err != nil { // a reservation that fails may keep what it got
		return err
	}
	if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) || errors.Is(err, unix.EFBIG) {
		return err
	}
	return nil
}
