package runs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang/snappy"

	"github.com/quarrytide/tidemark/internal/system/coldread"
)

// ErrDamaged says that a value is not where its pointer says.
var ErrDamaged = errors.New("an old version is damaged or missing")

const (
	mostOpenFiles = 64
	// A value's neighbours have the next keys of its range, which a scan soon wants too. So the disk is read a step at a time.
	readStep = 64 << 10
	// mostSteps bounds the memory in which a reader notes the steps that it has asked for.
	mostSteps = 1 << 12
)

// Reader reads values, and keeps the files from being removed that it may come to. It is not safe for concurrent use.
type Reader struct {
	folder *Folder
	deaths uint64 // as of its opening
	before ID     // it comes to no file from this one on

	pace   func(bytes int) error // nil unless it reads from the disk itself
	opened map[ID]source
	steps  map[step]struct{}

	block, value []byte
}

type source interface {
	io.ReaderAt
	io.Closer
}

type step struct {
	file   ID
	offset int64
}

// NewReader must be called before the database is asked for pointers. The caller must Close the result.
func (d *Folder) NewReader() *Reader {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := &Reader{folder: d, deaths: d.deaths, before: math.MaxUint64}
	d.readers[r] = struct{}{}
	return r
}

// NewScrubber returns a reader that goes past the page cache, and calls pace before each read of the disk.
// It must be asked only for values that were synced before it was made.
func (d *Folder) NewScrubber(pace func(bytes int) error) *Reader {
	return &Reader{folder: d, pace: pace} // it keeps no file, since its pace may be slow
}

// Fix says that the reader's pointers all come from a view that is open by now. It then keeps no later file.
func (r *Reader) Fix() {
	r.folder.mu.Lock()
	defer r.folder.mu.Unlock()
	r.before = r.folder.next
}

// Read returns a record's value, which is good until the next call.
func (r *Reader) Read(key []byte, p Pointer) ([]byte, error) {
	block, err := r.readBlock(p)
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF):
	case err != nil:
		return nil, err
	case checksum(key, block) != p.sum:
		err = errors.New("its checksum is wrong")
	default:
		r.value, err = snappy.Decode(r.value[:cap(r.value)], block)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: file %d in %s at offset %d: %s", ErrDamaged, p.File, r.folder.dir, p.Offset, err.Error())
	}
	return r.value, nil
}

func (r *Reader) readBlock(p Pointer) ([]byte, error) {
	f, block, err := r.folder.locate(p)
	if block != nil || err != nil {
		return block, err
	}
	stored, err := r.open(f)
	if err != nil {
		return nil, err
	}
	if plain, ok := stored.(vfs.File); ok {
		r.prefetch(plain, step{p.File, p.Offset / readStep * readStep})
	}
	r.block = slices.Grow(r.block[:0], int(p.Length))[:p.Length]
	if n, err := stored.ReadAt(r.block, p.Offset); n < len(r.block) {
		return nil, err
	}
	return r.block, nil
}

// locate returns a pointer's file, and its block too if that is still in memory.
func (d *Folder) locate(p Pointer) (_ *file, block []byte, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[p.File]
	if f == nil {
		return nil, nil, fs.ErrNotExist
	}
	if p.Offset+p.Length > f.Bytes {
		return nil, nil, io.EOF
	}
	i := sort.Search(len(f.pieces), func(i int) bool { return f.pieces[i].offset > p.Offset }) - 1
	if i < 0 {
		return f, nil, nil
	}
	rest := f.pieces[i].data[p.Offset-f.pieces[i].offset:]
	return f, rest[:min(p.Length, int64(len(rest)))], nil
}

func (r *Reader) open(f *file) (stored source, err error) {
	stored = r.opened[f.ID]
	if stored != nil {
		return stored, nil
	}
	if r.opened == nil || len(r.opened) >= mostOpenFiles {
		r.closeFiles()
		r.opened = map[ID]source{}
	}
	if r.pace == nil {
		stored, err = r.folder.fs.Open(r.folder.path(f), vfs.RandomReadsOption)
	} else {
		stored, err = coldread.Open(r.folder.fs, r.folder.path(f), r.pace)
	}
	if err != nil {
		return nil, err
	}
	r.opened[f.ID] = stored
	return stored, nil
}

func (r *Reader) prefetch(stored vfs.File, at step) {
	if _, asked := r.steps[at]; asked {
		return
	}
	if r.steps == nil || len(r.steps) >= mostSteps {
		r.steps = map[step]struct{}{}
	}
	r.steps[at] = struct{}{}
	_ = stored.Prefetch(at.offset, readStep) // it is only a hint
}

func (r *Reader) closeFiles() {
	for _, stored := range r.opened {
		_ = stored.Close() // it was only read
	}
}

// Close lets go of the files.
func (r *Reader) Close() {
	r.closeFiles()
	r.folder.mu.Lock()
	defer r.folder.mu.Unlock()
	delete(r.folder.readers, r)
}
