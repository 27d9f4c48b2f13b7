// Package runs keeps the long values of history in append-only files, so that no compaction rewrites them.
// The database has their keys, each with a pointer, and so it alone says what exists, now, in a view or after a crash.
//
// Its owner must keep two rules. A value is synced before any flush that has its pointer. And a file is removed
// only once the database has durably deleted all pointers to it.
//
// A file has one bucket's values from one replica. Those are released together, so a file is never rewritten.
package runs

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Folder is a store's files of runs. It is safe for concurrent use.
type Folder struct {
	fs        vfs.FS
	dir       string
	fileBytes int64

	bytes, unsynced atomic.Int64

	syncing chan struct{} // full during a [Folder.Sync], which may rest

	mu       sync.Mutex
	files    map[ID]*file
	byBucket map[string]map[ID]*file
	dirty    map[ID]*file // those with pieces
	next     ID
	readers  map[*Reader]struct{}
	deaths   uint64 // how many times some files have been found dead
}

// File describes a file at one moment.
type File struct {
	ID    ID
	Keys  statemachine.Interval // has those of all its values
	Bytes int64

	synced int64
	found  bool // by [Open]
}

// HasSynced reports whether a value of the file had been synced. All had in a file from before the start, even if that is now too short.
func (f File) HasSynced(p Pointer) bool { return p.Offset < f.synced || f.found }

type file struct {
	File
	bucket string
	pieces []piece // the end of the file, as far as that is not synced

	sealed     bool   // it takes no more values
	committing bool   // the database has yet to show some of its pointers
	suspicion  int    // how many deletions have overlapped it since it was last seen to be in use
	diedAt     uint64 // the count of deaths, once no new reader can come to it
}

type piece struct {
	offset int64
	data   []byte
}

// Open lists a folder, which need not exist. Files take no more values once they have fileBytes. Those that it finds are all suspects.
func Open(disk vfs.FS, dir string, fileBytes int64) (*Folder, error) {
	d := &Folder{
		fs: disk, dir: dir, fileBytes: fileBytes, next: 1, syncing: make(chan struct{}, 1),
		files: map[ID]*file{}, byBucket: map[string]map[ID]*file{}, dirty: map[ID]*file{}, readers: map[*Reader]struct{}{},
	}
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		id, bucket, ok := parseName(name)
		if !ok {
			continue
		}
		f := &file{File: File{ID: id, found: true}, bucket: bucket, sealed: true, suspicion: 1}
		if err := d.describe(f); err != nil {
			return nil, err
		}
		d.add(f)
	}
	return d, nil
}

// describe finds a file's size and keys. If a crash or a bad block has spoilt its trailer, it may have any keys of its bucket.
func (d *Folder) describe(f *file) error {
	const tailBytes = 8 << 10
	stored, err := d.fs.Open(d.path(f))
	if err != nil {
		return err
	}
	defer stored.Close()
	info, err := stored.Stat()
	if err != nil {
		return err
	}
	f.Bytes, f.Keys = info.Size(), statemachine.WholeBucket(f.bucket)
	tail := make([]byte, min(f.Bytes, tailBytes))
	if n, _ := stored.ReadAt(tail, f.Bytes-int64(len(tail))); n < len(tail) {
		return nil
	}
	if keys, ok := parseTrailer(tail); ok {
		f.Keys = keys
	}
	return nil
}

func (d *Folder) path(f *file) string { return d.fs.PathJoin(d.dir, fileName(f.ID, f.bucket)) }

func (d *Folder) add(f *file) {
	if d.byBucket[f.bucket] == nil {
		d.byBucket[f.bucket] = map[ID]*file{}
	}
	d.files[f.ID], d.byBucket[f.bucket][f.ID], d.next = f, f, max(d.next, f.ID+1)
	d.bytes.Add(f.Bytes)
}

func (d *Folder) forget(f *file) {
	delete(d.files, f.ID)
	delete(d.byBucket[f.bucket], f.ID)
	if len(d.byBucket[f.bucket]) == 0 {
		delete(d.byBucket, f.bucket)
	}
	d.bytes.Add(-f.Bytes)
}

// overlapping yields the files that may have some key of an interval. The caller holds d.mu.
func (d *Folder) overlapping(in statemachine.Interval) iter.Seq[*file] {
	return func(yield func(*file) bool) {
		if !in.Overlaps(statemachine.WholeBucket(statemachine.CommonShelf)) {
			return
		}
		files := d.files
		if bucket, shelved := statemachine.BucketOf(in.Start); shelved && strings.HasPrefix(in.End, bucket) {
			files = d.byBucket[bucket]
		}
		for _, f := range files {
			if f.Keys.Overlaps(in) && !yield(f) {
				return
			}
		}
	}
}

// Bytes returns the size of all files, with what has yet to be written to them.
func (d *Folder) Bytes() int64 { return d.bytes.Load() }

// UnsyncedBytes returns the part of that which is still in memory.
func (d *Folder) UnsyncedBytes() int64 { return d.unsynced.Load() }

// BytesWithin returns the size of the files that may have some key of an interval.
func (d *Folder) BytesWithin(in statemachine.Interval) (bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for f := range d.overlapping(in) {
		bytes += f.Bytes
	}
	return bytes
}

// Within returns, in order, the files that may have some key of an interval.
func (d *Folder) Within(in statemachine.Interval) (files []File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for f := range d.overlapping(in) {
		files = append(files, f.File)
	}
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(a.ID, b.ID) })
	return files
}

// Find describes a file, unless it is gone.
func (d *Folder) Find(id ID) (File, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[id]; f != nil {
		return f.File, true
	}
	return File{}, false
}
