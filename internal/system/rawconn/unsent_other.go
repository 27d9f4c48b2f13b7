//go:build !linux && !darwin

package rawconn

import "syscall"

// LimitUnsent does nothing.
func LimitUnsent(syscall.RawConn) {}
