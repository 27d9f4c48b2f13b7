package folder

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// trustName is a file that an operator makes, to say that a copy is the latest.
const trustName = "copy-is-current"

// birthmark tells a file from its copies. A rename, or a change of its owner or mode, leaves it as it is.
type birthmark struct {
	Inode uint64 `json:"inode"`
	Born  int64  `json:"born,omitempty"` // in Unix nanoseconds; zero if the file system does not keep it
}

// birthmarkOf gives the files of a simulated disk one mark, so that its images pass for the original, as those of a real disk do.
func (f *Folder) birthmarkOf(path string) (birthmark, error) {
	if f.fs != vfs.Default {
		return birthmark{Inode: 1}, nil
	}
	return birthmarkOf(path)
}

// detectCopy compares the identity that has just been read with the files. The caller holds f.mu.
func (f *Folder) detectCopy() (bool, error) {
	if f.identity.File == (birthmark{}) {
		var stat unix.Stat_t
		original := unix.Stat(f.Data("birthmark"), &stat) == nil && stat.Ctim.Nano() == f.identity.Birthmark
		return !original, nil
	}
	mark, err := f.birthmarkOf(f.Data(identityName))
	return mark != f.identity.File, err
}

// IsCopy reports whether the data was copied here. The converse does not follow:
// a snapshot of the whole disk looks like the original.
func (f *Folder) IsCopy() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copied
}

// TakeForCopy makes the data count as a copy until it is accepted, also at later starts. It keeps a doubt for as long, unless that is empty.
func (f *Folder) TakeForCopy(doubt string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := f.identity
	f.copied, id.File, id.Birthmark, id.Doubt = true, birthmark{}, 0, cmp.Or(doubt, id.Doubt)
	return f.write(id)
}

// CopyIsTrusted reports whether an operator has answered for this copy, in place of the members that are down.
func (f *Folder) CopyIsTrusted() bool { return f.exists(f.Data(trustName)) }

// AcceptCopy makes copied data count as the original from now on.
func (f *Folder) AcceptCopy() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.fs.RemoveAll(f.Data(trustName)); err != nil { // first, so that it answers for no later copy
		return err
	}
	id := f.identity
	f.copied, id.Doubt = false, ""
	return f.write(id)
}
