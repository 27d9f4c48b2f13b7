//go:build !linux

package listener

import (
	"syscall"
)

// On other systems, only a finished write shows that a client is taking bytes.

// Acknowledged returns zero, which means unknown.
func Acknowledged(syscall.RawConn) uint64 { return 0 }

// hungUp returns false, which means unknown.
func hungUp(syscall.RawConn) bool { return false }
