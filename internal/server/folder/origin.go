package folder

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// originName is a file that holds its own inode and time of birth, so a copy of it does not match. An image of the whole disk does.
const originName = "origin"

// NoteOrigin makes the data count as an original. The file is new each time, so that an older one which is copied over it does not match either.
func (f *Folder) NoteOrigin() error {
	draft := f.Data(originName + ".new")
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(birthOf(file.Fd()).String()))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(f.fs.Rename(draft, f.Data(originName)), f.syncDir(f.Data()))
}

// IsCopy reports whether the data is known to have been copied since [Folder.NoteOrigin].
func (f *Folder) IsCopy() bool {
	noted, err := f.readFile(f.Data(originName))
	if err != nil {
		return false
	}
	file, err := f.fs.Open(f.Data(originName))
	if err != nil {
		return false
	}
	defer file.Close()
	return string(noted) != birthOf(file.Fd()).String()
}

// birth has zeros for whatever the file system does not keep.
type birth struct {
	inode uint64
	nanos int64
}

func (b birth) String() string { return fmt.Sprintln(b.inode, b.nanos) }
