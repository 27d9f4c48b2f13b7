package cache

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// cacheFile holds the frames and indexes of one piece at some instants. It is only ever appended to,
// so that an instant costs the disk only what has changed.
type cacheFile struct {
	path string
	held atomic.Pointer[[]byte]  // its first bytes, if those are in memory and not on the disk
	kept atomic.Pointer[os.File] // see [Cache.keepOpen]

	// Guarded by the cache's mu.
	bytes int64
	users int // entries, and a writer
}

func newCacheFile(prefix string, serial uint64) *cacheFile {
	return &cacheFile{path: prefix + strconv.FormatUint(serial, 10)}
}

// openFile reads a [cacheFile], even after the cache has dropped that.
type openFile struct {
	held []byte
	file *os.File // nil if all that it was opened for is held
}

func (c *cacheFile) open(wanted patch.Layout) (f openFile, err error) {
	held := c.held.Load()
	if held != nil {
		f.held = *held
	}
	if held == nil || slices.ContainsFunc(wanted, func(s patch.Stretch) bool { return !f.holds(s) }) {
		f.file, err = os.Open(c.path)
	}
	return f, err
}

func (f openFile) holds(s patch.Stretch) bool { return s.End <= int64(len(f.held)) }

func (f openFile) ReadAt(p []byte, at int64) (int, error) {
	n := copy(p, f.held[min(at, int64(len(f.held))):])
	if n == len(p) {
		return n, nil
	}
	more, err := f.file.ReadAt(p[n:], at+int64(n))
	return n + more, err
}

func (f openFile) close() {
	if f.file != nil {
		_ = f.file.Close() // it was only read
	}
}

// readFrames reads frames from the file into dst, which must be empty.
func (c *cacheFile) readFrames(ctx context.Context, dst piece.Frames, layout patch.Layout, d *disk) (piece.Frames, error) {
	dst, err := c.read(ctx, dst, layout, d)
	if err != nil {
		return dst, err
	}
	rest := dst
	for _, s := range layout {
		rest[:s.Len()].Bind(c.path, s.Start)
		rest = rest[s.Len():]
	}
	return dst, nil
}

// read appends some stretches of the file to dst.
func (c *cacheFile) read(ctx context.Context, dst []byte, layout patch.Layout, d *disk) ([]byte, error) {
	if kept := c.kept.Load(); kept != nil {
		if longer, err := (openFile{file: kept}).read(ctx, dst, layout, d); !errors.Is(err, os.ErrClosed) {
			return longer, err
		}
	}
	f, err := c.open(layout)
	if err != nil {
		return dst, err
	}
	defer f.close()
	if f.file != nil {
		readNothingAhead(f.file)
	}
	return f.read(ctx, dst, layout, d)
}

func (f openFile) read(ctx context.Context, dst []byte, layout patch.Layout, d *disk) ([]byte, error) {
	for _, s := range layout {
		at := len(dst)
		dst = slices.Grow(dst, int(s.Len()))[:at+int(s.Len())]
		if err := d.read(ctx, f, dst[at:], s.Start); err != nil {
			return dst, err
		}
	}
	return dst, nil
}

// write puts b's frames at an offset, and its index after them. Nobody else may read b meanwhile.
func (c *cacheFile) write(ctx context.Context, at int64, b *piece.Buffer, d *disk) error {
	b.Frames.Bind(c.path, at)
	defer b.Frames.Bind(c.path, at)
	return c.writeAt(ctx, at, d, b.Frames, b.Index)
}

func (c *cacheFile) writeAt(ctx context.Context, at int64, d *disk, parts ...[]byte) error {
	f, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for _, p := range parts {
		err, at = errors.Join(err, d.write(ctx, f, p, at)), at+int64(len(p))
	}
	return errors.Join(err, f.Close())
}
