package node

import "golang.org/x/sys/unix"

// reserveDescriptors grows the process's table of open files before there is any traffic.
// Linux doubles it on demand, which holds up every thread that opens anything for tens of
// milliseconds. Forty partners who connect at once would make it do that several times.
func reserveDescriptors() {
	// The lower numbers are for a process whose limit is low. If all fail, the table grows as usual.
	for highest := 1<<13 - 1; highest > 1<<8; highest /= 2 {
		if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
			_ = unix.Close(fd)
			return
		}
	}
}
