package folder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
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

// saveChecked durably replaces a file of the data directory, and ends it with a checksum.
func (f *Folder) saveChecked(name string, body []byte) error {
	draft := f.Data(name + ".new")
	if err := f.writeFile(draft, binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))); err != nil {
		return err
	}
	if err := f.fs.Rename(draft, f.Data(name)); err != nil {
		return err
	}
	return f.syncDir(f.Data())
}

// readChecked returns what [Folder.saveChecked] last saved, or nil.
func (f *Folder) readChecked(name string) ([]byte, error) {
	text, err := f.readFile(f.Data(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(text) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(text[:end]) != binary.BigEndian.Uint32(text[end:]) {
		return nil, fmt.Errorf("%s does not match its checksum", name)
	}
	return text[:end], nil
}
