package folder

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (f *Folder) exists(path string) bool {
	_, err := f.fs.Stat(path)
	return err == nil
}

func (f *Folder) readFile(path string) ([]byte, error) {
	file, err := f.fs.Open(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	return text, errors.Join(err, file.Close())
}

// writeFile makes a file that only its owner can read, and syncs it. Its name is durable only once its directory is synced too.
func (f *Folder) writeFile(path string, text []byte) (err error) {
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if onDisk, ok := file.(interface{ Chmod(fs.FileMode) error }); ok {
		_ = onDisk.Chmod(0o600) // some file systems have no modes
	}
	if _, err := file.Write(text); err != nil {
		return err
	}
	return file.Sync()
}

func (f *Folder) syncDir(path string) error {
	dir, err := f.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
