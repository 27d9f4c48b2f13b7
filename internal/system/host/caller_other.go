//go:build !linux

package host

import "net/netip"

// FarSocket finds no socket, since only Linux says who is at the other end of a connection.
func FarSocket(_, _ netip.AddrPort) (Socket, error) { return Socket{}, nil }
