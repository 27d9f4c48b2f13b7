package pull

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamed returns a private temporary file, which is gone when its last descriptor is closed.
// Where the file system allows, it never has a name, so that not even a kill just now leaves it behind.
func createUnnamed() (*os.File, error) {
	if f, err := os.OpenFile(os.TempDir(), os.O_RDWR|os.O_EXCL|unix.O_TMPFILE, 0o600); err == nil {
		return f, nil
	}
	return createAndUnlink()
}

// openWatch learns whether a file is opened again, which is what opening /dev/stdin does on Linux. One that could not be set up sees nothing.
type openWatch struct{ fd int }

func watchOpens(f *os.File) openWatch {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err == nil {
		_, _ = unix.InotifyAddWatch(fd, fmt.Sprintf("/proc/self/fd/%d", f.Fd()), unix.IN_OPEN)
	}
	return openWatch{fd}
}

func (w openWatch) seen() bool {
	pending, _ := unix.IoctlGetInt(w.fd, unix.TIOCINQ)
	return pending > 0
}

func (w openWatch) close() { _ = unix.Close(w.fd) }
