package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/coldread"
)

var errBadBlock = coldread.ErrBadBlock

// rereading returns the file system through which the store's files are read.
func (cfg Config) rereading() vfs.FS {
	fs := coldread.Rereading(cfg.FS, cfg.importDir())
	if cfg.suspects == nil {
		return fs
	}
	return checkingFS{fs, cfg.suspects}
}

// checkingFS fails the reads of suspects that are still bad.
type checkingFS struct {
	vfs.FS
	suspects *suspectBlocks
}

func (fs checkingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return checkingFile{file, fs.suspects, name}, nil
}

func (fs checkingFS) Unwrap() vfs.FS { return fs.FS }

type checkingFile struct {
	vfs.File
	suspects *suspectBlocks
	name     string
}

func (f checkingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err == nil && f.suspects.isStillBad(f.name, offset, p) {
		return n, fmt.Errorf("%w: %s at offset %d has a wrong checksum", errBadBlock, f.name, offset)
	}
	return n, err
}
