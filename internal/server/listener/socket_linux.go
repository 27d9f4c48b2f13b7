package listener

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Acknowledged returns how many bytes the peer has acknowledged, or zero if that is unknown.
func Acknowledged(socket syscall.RawConn) (bytes uint64) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			bytes = info.Bytes_acked
		}
	})
	return bytes
}

// hungUp reports whether the peer has closed its end, even if some of what it sent is still unread.
func hungUp(socket syscall.RawConn) (closed bool) {
	_ = socket.Control(func(fd uintptr) {
		watched := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		_, err := unix.Poll(watched, 0)
		closed = err == nil && watched[0].Revents != 0
	})
	return closed
}
