//go:build !linux && !darwin

package rawconn

import (
	"net"
	"syscall"
	"time"
)

func limitRetransmission(tcp *net.TCPConn, _ syscall.RawConn, _ time.Duration) net.Conn { return tcp }
