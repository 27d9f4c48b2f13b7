//go:build !linux

package rawconn

import "net"

// Wrap returns conn as it is, since only Linux has a stable interface for raw system calls.
func Wrap(conn net.Conn) net.Conn { return conn }
