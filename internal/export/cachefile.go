package export

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
)

// maxFileGrowth is how many times as long as a rendering its file may be.
const maxFileGrowth = 3

// cacheFile holds the frames of one piece at some instants. It is only ever appended to,
// so that an instant which changes a few blocks costs the disk only those.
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
func (c *cacheFile) read(ctx context.Context, dst frames, layout []stretch, pace paceFunc) (frames, error) {
	f, err := os.Open(c.path)
	if err != nil {
		return dst, err
	}
	defer f.Close()
	dst = dst.withRoom(totalLen(layout))
	read := sliced(ctx, f.ReadAt, fromCache, pace)
	for _, s := range layout {
		at := len(dst)
		dst = dst[:at+int(s.len())]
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

// extend writes, from the file's end on, the parts of content that old has not put there already.
// It returns the layout of content.
func (c *cacheFile) extend(ctx context.Context, end int64, content frames, parts []part, old *entry, pace paceFunc) (layout []stretch, err error) {
	f, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	write := sliced(ctx, f.WriteAt, toCache, pace)
	for _, p := range parts {
		start := end
		if p.reused {
			start = old.locate(p.from)
		} else {
			if err := write(content[p.Start:p.End], start); err != nil {
				return nil, err
			}
			end += p.len()
		}
		if last := len(layout) - 1; last >= 0 && layout[last].End == start {
			layout[last].End += p.len()
		} else {
			layout = append(layout, stretch{start, start + p.len()})
		}
	}
	return layout, nil
}

// locate returns where in the file the block at an offset of the rendering lies. No block is divided.
func (e *entry) locate(offset int64) int64 {
	i := 0
	for ; offset >= e.layout[i].len(); i++ {
		offset -= e.layout[i].len()
	}
	return e.layout[i].Start + offset
}

func (e *entry) len() int64 { return totalLen(e.layout) }

func totalLen(layout []stretch) (total int64) {
	for _, s := range layout {
		total += s.len()
	}
	return total
}

// readWindow returns as many of a rendering's frames as fit in window, checked, from skip bytes in.
// There is at least one.
func readWindow(file io.ReaderAt, layout []stretch, skip int64, window []byte) (frames, error) {
	var filled int64
	for _, s := range layout {
		if n := min(s.len()-skip, int64(len(window))-filled); n > 0 {
			if _, err := file.ReadAt(window[filled:filled+n], s.Start+skip); err != nil {
				return nil, err
			}
			filled += n
		}
		skip = max(skip-s.len(), 0)
	}
	sound, _, err := frames(window[:filled]).whole()
	if err != nil || len(sound) == 0 {
		return nil, errDamaged
	}
	return sound, nil
}
