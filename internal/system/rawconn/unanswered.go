package rawconn

import (
	"net"
	"time"
)

// CloseIfUnanswered has the kernel end a TCP connection, whether it is idle or in use, once its peer
// has acknowledged nothing for about limit. It leaves any other connection, or nil, alone.
func CloseIfUnanswered(conn net.Conn, limit time.Duration) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	// A socket that refuses an option still works, with the system's longer limits.
	const probes = 4
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: limit / 2, Interval: limit / 2 / probes, Count: probes})
	if socket, err := tcp.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { _ = limitRetransmission(fd, limit) })
	}
}
