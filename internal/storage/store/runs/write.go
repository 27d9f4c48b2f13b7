package runs

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang/snappy"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Writer appends one replica's values, without the disk. It is not safe for concurrent use.
type Writer struct {
	folder  *Folder
	current map[string]*file // by bucket
	waiting []*file          // for [Writer.Committed]
}

// NewWriter returns a writer that shares no file with any other.
func (d *Folder) NewWriter() *Writer { return &Writer{folder: d} }

// Append takes some records of a bucket, in order, and returns the pointers that stand for their values.
func (w *Writer) Append(bucket string, records []statemachine.Record) (pointers [][]byte) {
	room := 0
	for _, r := range records {
		room += snappy.MaxEncodedLen(len(r.Value))
	}
	run, places, length := make([]byte, room), make([]Pointer, len(records)), 0
	for i, r := range records {
		block := snappy.Encode(run[length:], r.Value)
		places[i] = Pointer{Offset: int64(length), Length: int64(len(block)), sum: checksum([]byte(r.Key), block)}
		length += len(block)
	}
	run = run[:length]
	if length < room*3/4 {
		run = slices.Clone(run) // so that it takes about the memory that it counts for
	}
	id, offset := w.place(bucket, statemachine.Interval{Start: records[0].Key, End: records[len(records)-1].Key + "\x00"}, run)
	for _, p := range places {
		p.File, p.Offset = id, offset+p.Offset
		pointers = append(pointers, p.encode())
	}
	return pointers
}

func (w *Writer) place(bucket string, keys statemachine.Interval, run []byte) (_ ID, offset int64) {
	d := w.folder
	d.mu.Lock()
	defer d.mu.Unlock()
	f := w.current[bucket]
	if f == nil || f.sealed || f.Bytes >= d.fileBytes {
		f = &file{File: File{ID: d.next, Keys: keys}, bucket: strings.Clone(bucket)}
		d.add(f)
		if w.current == nil {
			w.current = map[string]*file{}
		}
		maps.DeleteFunc(w.current, func(_ string, f *file) bool { return f.sealed })
		w.current[f.bucket] = f
	}
	f.Keys = statemachine.Interval{Start: min(f.Keys.Start, keys.Start), End: max(f.Keys.End, keys.End)}
	f.committing, w.waiting, offset = true, append(w.waiting, f), f.Bytes
	d.extend(f, run)
	return f.ID, offset
}

// extend adds to a file in memory. The caller holds d.mu.
func (d *Folder) extend(f *file, data []byte) {
	f.pieces = append(f.pieces, piece{f.Bytes, data})
	f.Bytes += int64(len(data))
	d.dirty[f.ID] = f
	d.bytes.Add(int64(len(data)))
	d.unsynced.Add(int64(len(data)))
}

// Committed says that the database shows all the pointers that the writer has returned.
func (w *Writer) Committed() {
	if len(w.waiting) == 0 {
		return
	}
	w.folder.mu.Lock()
	defer w.folder.mu.Unlock()
	for _, f := range w.waiting {
		f.committing = false
	}
	w.waiting = nil
}

// syncedTogether files are all written before any is synced, so that they share a commit of the file system's journal.
const syncedTogether = 64

// Pacing wraps a file that is about to be written from an offset on.
type Pacing func(file vfs.File, offset int64) io.Writer

// Sync makes every value durable that has been appended. It may be repeated after any error, since it then writes the same bytes again.
func (d *Folder) Sync(pace Pacing) error {
	d.syncing <- struct{}{}
	defer func() { <-d.syncing }()
	d.mu.Lock()
	dirty := slices.Collect(maps.Values(d.dirty))
	d.mu.Unlock()
	for files := range slices.Chunk(dirty, syncedTogether) {
		if err := d.syncFiles(files, pace); err != nil {
			return err
		}
	}
	return nil
}

func (d *Folder) syncFiles(files []*file, pace Pacing) (err error) {
	taken := d.takePieces(files)
	creates := slices.ContainsFunc(taken, func(pieces []piece) bool { return pieces[0].offset == 0 })
	if creates {
		err = d.fs.MkdirAll(d.dir, 0o700)
	}
	var opened []vfs.File
	for i := 0; i < len(files) && err == nil; i++ {
		var stored vfs.File
		if stored, err = d.fs.OpenReadWrite(d.path(files[i]), vfs.WriteCategoryUnspecified); err == nil {
			opened, err = append(opened, stored), writePieces(stored, taken[i], pace)
		}
	}
	for _, stored := range opened {
		if err == nil {
			err = stored.SyncData()
		}
		err = errors.Join(err, stored.Close())
	}
	if err == nil && creates {
		err = errors.Join(d.syncDir(d.dir), d.syncDir(d.fs.PathDir(d.dir)))
	}
	if err == nil {
		d.dropPieces(files, taken)
	}
	return err
}

// takePieces returns what each file has to write, which ends with a trailer.
func (d *Folder) takePieces(files []*file) (taken [][]piece) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range files {
		if trailer := encodeTrailer(f.Keys); !slices.Equal(f.pieces[len(f.pieces)-1].data, trailer) { // as it is after an error
			d.extend(f, trailer)
		}
		taken = append(taken, f.pieces)
	}
	return taken
}

func (d *Folder) dropPieces(files []*file, written [][]piece) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, f := range files {
		for _, p := range written[i] {
			f.synced += int64(len(p.data))
			d.unsynced.Add(-int64(len(p.data)))
		}
		f.pieces = append([]piece(nil), f.pieces[len(written[i]):]...)
		if len(f.pieces) == 0 {
			delete(d.dirty, f.ID)
		}
	}
}

func writePieces(stored vfs.File, pieces []piece, pace Pacing) error {
	w := pace(&appender{stored, pieces[0].offset}, pieces[0].offset)
	for _, p := range pieces {
		if _, err := w.Write(p.data); err != nil {
			return err
		}
	}
	return nil
}

// appender writes a file from an offset on.
type appender struct {
	vfs.File
	offset int64
}

func (a *appender) Write(p []byte) (int, error) {
	n, err := a.WriteAt(p, a.offset)
	a.offset += int64(max(n, 0))
	return n, err
}

func (d *Folder) syncDir(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
