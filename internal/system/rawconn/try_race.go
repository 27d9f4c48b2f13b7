//go:build linux && race

package rawconn

import (
	"net"
	"syscall"
)

// TryWrite makes an ordinary call, so that the race detector sees what its callers do when it succeeds.
func TryWrite(conn net.Conn, p []byte) (written int) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Write(func(fd uintptr) bool { written, _ = syscall.Write(int(fd), p); return true })
		}
	}
	return max(written, 0)
}
