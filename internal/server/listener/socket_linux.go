package listener

import (
	"syscall"
	"time"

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

// hungUp reports whether the peer has closed its end, even if some of what it sent is still unread.
func hungUp(socket syscall.RawConn) (closed bool) {
	_ = socket.Control(func(fd uintptr) {
		watched := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		_, err := unix.Poll(watched, 0)
		closed = err == nil && watched[0].Revents != 0
	})
	return closed
}

// quiet returns how long ago the peer's last bytes arrived, or zero if that is unknown.
func quiet(socket syscall.RawConn) (d time.Duration) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			d = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return d
}
