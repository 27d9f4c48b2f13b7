package durable

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// Exchange gives each of two folders the other's name in one step, and syncs the folders that hold them. The paths must not end with a slash.
// If the system or the file system has no such step, the error is [errors.ErrUnsupported].
func Exchange(a, b string) error {
	err := exchange(a, b)
	if errors.Is(err, syscall.EINVAL) { // that is how Linux refuses a flag
		err = errors.ErrUnsupported
	}
	if err != nil {
		return &os.LinkError{Op: "exchange", Old: a, New: b, Err: err}
	}
	dirA, _ := filepath.Split(a)
	dirB, _ := filepath.Split(b)
	return errors.Join(SyncFolder(dirA), SyncFolder(dirB))
}
