//go:build !linux

package pull

import "os"

// reserve can only look whether there is room.
func reserve(f *os.File, size int64) error { return checkRoom(f, size) }
