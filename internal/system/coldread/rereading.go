package coldread

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Rereads is how often a read that fails is repeated.
const Rereads = 3

const rereadPause = 300 * time.Millisecond

// ErrBadBlock counts as damage, as a wrong checksum does. A restart would not
// cure it, because the node would rejoin, come to the same block, and stop again.
var ErrBadBlock = errors.New("a block cannot be read, though the disk takes writes")

// rereadingFS tells a bad block from a passing error, and from a whole disk that cannot be reached. A disk
// that cannot be reached may strike every node at once, and must not make them all give up their data.
type rereadingFS struct {
	vfs.FS
	scratchDir string
}

// Rereading returns a file system whose reads fail with [ErrBadBlock] at a bad block. It makes small files in a folder to find that out.
func Rereading(fs vfs.FS, scratchDir string) vfs.FS { return rereadingFS{fs, scratchDir} }

func (fs rereadingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return rereadingFile{file, fs, name}, nil
}

func (fs rereadingFS) Unwrap() vfs.FS { return fs.FS }

func (fs rereadingFS) takesWrites() bool {
	path := fs.PathJoin(fs.scratchDir, fmt.Sprintf("%016x.probe", rand.Uint64()))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.Write([]byte("probe"))
	return errors.Join(err, file.Sync(), file.Close(), fs.Remove(path)) == nil
}

type rereadingFile struct {
	vfs.File
	fs   rereadingFS
	name string
}

func (f rereadingFile) ReadAt(p []byte, offset int64) (int, error) {
	for attempt := 0; ; attempt++ {
		n, err := f.File.ReadAt(p, offset)
		if !errors.Is(err, syscall.EIO) || !f.fs.takesWrites() {
			return n, err
		}
		if attempt == Rereads {
			return n, fmt.Errorf("%w: %s at offset %d: %w", ErrBadBlock, f.name, offset, err)
		}
		time.Sleep(rereadPause)
	}
}
