package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Create is [Write] for a file that must not exist, and fails with [fs.ErrExist] if it does.
// Of several calls at once only one succeeds, unless the file system has no hard links.
func Create(path, drafts string, data []byte) error {
	f, err := os.CreateTemp(drafts, ".tmp-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name()) //nolint:errcheck // it may have been renamed
	_, err = f.Write(data)
	if err := errors.Join(err, Sync(f), f.Close()); err != nil {
		return err
	}
	err = os.Link(f.Name(), path)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		if _, err := os.Lstat(path); err == nil {
			return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
		}
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return err
	}
	dir, _ := filepath.Split(path)
	return SyncFolder(dir)
}
