package cache

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// cacheFile holds the frames and indexes of one piece at some instants. It is only ever appended to,
// so that an instant costs the disk only what has changed.
type cacheFile struct {
	path string

	// Guarded by the cache's mu.
	bytes int64
	users int // entries, and a writer
}

func newCacheFile(prefix string, serial uint64) *cacheFile {
	return &cacheFile{path: prefix + strconv.FormatUint(serial, 10)}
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
	f, err := os.Open(c.path)
	if err != nil {
		return dst, err
	}
	defer f.Close()
	readNothingAhead(f)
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
	f, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	b.Frames.Bind(c.path, at)
	defer b.Frames.Bind(c.path, at)
	return errors.Join(d.write(ctx, f, b.Frames, at), d.write(ctx, f, b.Index, at+int64(len(b.Frames))), f.Close())
}
