package export

import (
	"errors"
	"os"
	"path/filepath"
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

func newCacheFile(dir string, serial uint64) *cacheFile {
	return &cacheFile{path: filepath.Join(dir, strconv.FormatUint(serial, 10))}
}

// read appends some stretches of the file to dst.
func (c *cacheFile) read(dst frames, layout []stretch) (frames, error) {
	f, err := os.Open(c.path)
	if err != nil {
		return dst, err
	}
	defer f.Close()
	var total int64
	for _, s := range layout {
		total += s.len()
	}
	dst = slices.Grow(dst, int(total))
	for _, s := range layout {
		at := len(dst)
		dst = dst[:at+int(s.len())]
		if _, err := f.ReadAt(dst[at:], s.start); err != nil {
			return dst, err
		}
	}
	return dst, nil
}

// extend writes, from the file's end on, the parts of content that old has not put there already.
// It returns the layout of content.
func (c *cacheFile) extend(end int64, content frames, parts []part, old *entry) (layout []stretch, err error) {
	f, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for _, p := range parts {
		start := end
		if p.reused {
			start = old.locate(p.from)
		} else if _, err := f.WriteAt(content[p.start:p.end], start); err != nil {
			return nil, err
		} else {
			end += p.len()
		}
		if last := len(layout) - 1; last >= 0 && layout[last].end == start {
			layout[last].end += p.len()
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
	return e.layout[i].start + offset
}
