package coldread

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns direct reads on or off, and reports whether it could.
func bypassCache(fd uintptr, on bool) bool {
	if fd == vfs.InvalidFd {
		return false
	}
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(fd, unix.F_SETFL, flags)
	return err == nil
}
