package host

import (
	"errors"
	"syscall"
)

// DiskIsFull reports whether err says that a disk, or this user's quota on it, has no room.
func DiskIsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
