// Package coldread reads a file from the disk itself, a step at a time. The page cache would hide a
// bad block until the page was evicted, and filling it would evict the pages that live traffic needs.
package coldread

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Step is how much is read at once. Go aligns a buffer of this size to a page, as direct reads require.
const Step = 64 << 10

// File is a file that does not change, or only beyond what is read of it. It is not safe for concurrent use.
type File struct {
	file   vfs.File
	size   int64
	direct bool
	pace   func(bytes int) error
	step   []byte // the last that was read
	at     int64  // its offset
}

// Open opens a file. It calls pace before each read of the disk, and gives up if that fails.
func Open(fs vfs.FS, path string, pace func(bytes int) error) (*File, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file: file, size: info.Size(), direct: bypassCache(file.Fd(), true), pace: pace, step: make([]byte, 0, Step)}, nil
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= f.size {
			return n, io.EOF
		}
		if at < f.at || at >= f.at+int64(len(f.step)) {
			if err := f.load(at / Step * Step); err != nil {
				return n, err
			}
		}
		n += copy(p[n:], f.step[at-f.at:])
	}
	return n, nil
}

func (f *File) load(at int64) error {
	length := int(min(Step, f.size-at))
	if err := f.pace(length); err != nil {
		return err
	}
	f.step = f.step[:0]
	n, err := f.file.ReadAt(f.step[:Step], at)
	switch {
	case n >= length:
		f.step, f.at = f.step[:length], at
		return nil
	case f.direct && errors.Is(err, syscall.EINVAL): // the file system has other demands
		f.direct = false
		bypassCache(f.file.Fd(), false)
		return f.load(at)
	}
	return err
}

// Stat describes the file.
func (f *File) Stat() (vfs.FileInfo, error) { return f.file.Stat() }

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }
