//go:build !linux

package faults

import "net"

// farInode knows no socket, since partitions need Linux.
func farInode(net.Conn) uint32 { return 0 }
