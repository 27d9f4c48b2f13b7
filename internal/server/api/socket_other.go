//go:build !linux

package api

import "syscall"

// On other systems, only a finished write shows that a client is taking bytes.

func limitUnsent(syscall.RawConn) {}

func acknowledged(syscall.RawConn) uint64 { return 0 }
