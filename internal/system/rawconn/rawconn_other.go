//go:build !linux || race

package rawconn

import "net"

// Wrap returns conn as it is. Only Linux has a stable interface for raw system calls,
// and the race detector learns only from the ordinary ones that a message orders its sender before its receiver.
func Wrap(conn net.Conn) net.Conn { return conn }

// WriteBehind returns nil, so writes wait for the socket.
func WriteBehind(net.Conn) *Backlog { return nil }
