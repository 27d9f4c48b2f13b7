//go:build !linux

package rawconn

import "net"

// TryWrite writes nothing here, as if the socket were full.
func TryWrite(net.Conn, []byte) (written int) { return 0 }
