package rawconn

import (
	"net"
	"time"
)

// CloseIfUnanswered is [Wrap] for a connection that is to end, whether it is idle or in use, once its peer has acknowledged
// nothing for about limit. A peer that acknowledges and does not read is alive. It leaves a connection that is not TCP, or nil, alone.
func CloseIfUnanswered(conn net.Conn, limit time.Duration) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	// A socket that refuses an option still works, with the system's longer limits.
	const probes = 4
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: limit / 2, Interval: limit / 2 / probes, Count: probes})
	socket, _ := tcp.SyscallConn() // which fails only for nil
	return limitRetransmission(tcp, socket, limit)
}
