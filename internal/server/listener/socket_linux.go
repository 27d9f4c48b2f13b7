package listener

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent keeps the kernel from queueing megabytes that the client has not made room for.
// Those would outlive an export's end, and hide a slow reader after the last write.
// Bytes in flight are not limited, so long links stay fast.
func LimitUnsent(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 128<<10)
	})
}

// Acknowledged returns how many bytes the peer has acknowledged, or zero if that is unknown.
func Acknowledged(socket syscall.RawConn) (bytes uint64) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			bytes = info.Bytes_acked
		}
	})
	return bytes
}
