package export

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/patch"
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

// read appends some stretches of the file to dst.
func (c *cacheFile) read(ctx context.Context, dst []byte, layout patch.Layout, pace paceFunc) ([]byte, error) {
	f, err := os.Open(c.path)
	if err != nil {
		return dst, err
	}
	defer f.Close()
	read := sliced(ctx, f.ReadAt, fromCache, pace)
	for _, s := range layout {
		at := len(dst)
		dst = slices.Grow(dst, int(s.Len()))[:at+int(s.Len())]
		if err := read(dst[at:], s.Start); err != nil {
			return dst, err
		}
	}
	return dst, nil
}

// sliced makes paced reads or writes of a file's ReadAt or WriteAt.
func sliced(ctx context.Context, transfer func([]byte, int64) (int, error), w work, pace paceFunc) func([]byte, int64) error {
	return func(p []byte, at int64) error {
		for slice := range slices.Chunk(p, tabBytes) {
			if err := pace(ctx, w, len(slice)); err != nil {
				return err
			}
			if _, err := transfer(slice, at); err != nil {
				return err
			}
			at += int64(len(slice))
		}
		return nil
	}
}

// write puts b's frames at an offset, and its index after them.
func (c *cacheFile) write(ctx context.Context, at int64, b *buffer, pace paceFunc) error {
	f, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	write := sliced(ctx, f.WriteAt, toCache, pace)
	return errors.Join(write(b.frames, at), write(b.index, at+int64(len(b.frames))), f.Close())
}

// readWindow returns as many of a rendering's frames as fit in window, checked, from skip bytes in.
// There is at least one.
func readWindow(file io.ReaderAt, layout patch.Layout, skip int64, window []byte) (frames, error) {
	var filled int64
	for _, s := range layout {
		if n := min(s.Len()-skip, int64(len(window))-filled); n > 0 {
			if _, err := file.ReadAt(window[filled:filled+n], s.Start+skip); err != nil {
				return nil, err
			}
			filled += n
		}
		skip = max(skip-s.Len(), 0)
	}
	sound, _, err := frames(window[:filled]).whole()
	if err != nil || len(sound) == 0 {
		return nil, errDamaged
	}
	return sound, nil
}
