package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const rereads, rereadPause = 3, 300 * time.Millisecond

// errBadBlock counts as damage, as a wrong checksum does. A restart would not
// cure it, because the node would rejoin, come to the same block, and stop again.
var errBadBlock = errors.New("a block cannot be read, though the disk takes writes")

// rereadingFS tells a bad block from a passing error, and from a whole disk that cannot be reached. A disk
// that cannot be reached may strike every node at once, and must not make them all give up their data.
type rereadingFS struct {
	vfs.FS
	scratchDir string
	suspects   *suspectBlocks
}

func (cfg Config) rereading() rereadingFS { return rereadingFS{cfg.FS, cfg.importDir(), cfg.suspects} }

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
		if err == nil && f.fs.suspects.isStillBad(f.name, offset, p) {
			return n, fmt.Errorf("%w: %s at offset %d has a wrong checksum", errBadBlock, f.name, offset)
		}
		if !errors.Is(err, syscall.EIO) || !f.fs.takesWrites() {
			return n, err
		}
		if attempt == rereads {
			return n, fmt.Errorf("%w: %s at offset %d: %w", errBadBlock, f.name, offset, err)
		}
		time.Sleep(rereadPause)
	}
}
