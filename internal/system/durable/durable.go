// Package durable puts a tool's files in place so that they outlast a power cut, on whatever file system its user has.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Write replaces a file, in one step, with one that only its owner can read. It is drafted in a folder of the same file system.
func Write(path, drafts string, write func(io.Writer) error) error {
	f, err := os.CreateTemp(drafts, ".tmp-*")
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = Sync(f)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = Rename(f.Name(), path)
	}
	if err != nil {
		_ = os.Remove(f.Name()) // if it is still there
	}
	return err
}

// Rename renames a file, and syncs its new folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	dir, _ := filepath.Split(to)
	return SyncFolder(dir)
}

// SyncFolder takes a path that is empty or ends with a slash.
func SyncFolder(dir string) error {
	folder, err := os.Open(dir + ".")
	if errors.Is(err, fs.ErrPermission) { // the folder may be one that can be written and not read
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(Sync(folder), folder.Close())
}

// Sync syncs whatever can be synced. Pipes cannot, nor can folders or even files on some network mounts.
func Sync(f interface{ Sync() error }) error {
	err := f.Sync()
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
