package rawconn

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func limitRetransmission(tcp *net.TCPConn, socket syscall.RawConn, limit time.Duration) net.Conn {
	_ = socket.Control(func(fd uintptr) { // without it, the system's longer limit holds
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit.Seconds()))
	})
	return tcp
}
