package bootfile

import "errors"

// Open fails, since macOS has no file system in memory.
func Open(string) (File, error) { return nil, errors.ErrUnsupported }
