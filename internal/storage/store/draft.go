package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// draftStep is how much of a draft is written or read at once.
const draftStep = 128 << 10

// Draft makes files of rows that any node's store can take as they are, with [Import.AddRows]. So the rows are compressed
// once for all of their copies. The files are only for copying: they are never synced, and a start deletes them.
type Draft struct {
	store  *Store
	paths  []string
	sizes  []int64
	sums   []uint64 // of what was written to each file
	writer *sstable.Writer
	hasher xxh3.Hasher
}

// NewDraft starts a draft. The caller must Discard it in the end.
func (s *Store) NewDraft() *Draft { return &Draft{store: s} }

// unsynced is a file that will be deleted before the disk need have it. Pebble by itself would write each block with a system call.
type unsynced struct {
	vfs.File
	buffer *bufio.Writer
}

func (f unsynced) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f unsynced) Sync() error                 { return f.buffer.Flush() }

// Set adds a row's record. Keys must rise.
func (d *Draft) Set(key, value []byte) error {
	if d.writer == nil {
		path := d.store.newImportPath()
		file, err := d.store.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		d.hasher.Reset()
		d.paths = append(d.paths, path)
		// The hasher comes first, since a [vfs.File] may change the bytes that it is given.
		d.writer = d.store.newTableWriter(unsynced{file, bufio.NewWriterSize(io.MultiWriter(&d.hasher, file), draftStep)})
	}
	if err := d.writer.Set(key, value); err != nil || d.writer.Raw().EstimatedSize() <= importFileBytes {
		return err
	}
	return d.closeFile()
}

func (s *Store) newTableWriter(file vfs.File) *sstable.Writer {
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(6, s.db.TableFormat()))
}

func (d *Draft) closeFile() error {
	w := d.writer
	d.writer = nil
	if w == nil {
		return nil
	}
	if err := w.Close(); err != nil {
		return err
	}
	table, err := w.Metadata()
	if err == nil {
		d.sizes, d.sums = append(d.sizes, int64(table.Size)), append(d.sums, d.hasher.Sum64())
	}
	return err
}

// Finish writes out the last file, and returns the sizes of all.
func (d *Draft) Finish() ([]int64, error) {
	err := d.closeFile()
	return d.sizes, err
}

// ErrSpoiltDraft says that a draft must be made again.
var ErrSpoiltDraft = errors.New("the disk does not return the file that was written to it")

// Copy writes the finished files to w, one after another. It is safe for concurrent use.
func (d *Draft) Copy(w io.Writer) error {
	buffer := make([]byte, draftStep)
	for i := range d.paths {
		if err := d.copyFile(w, i, buffer); err != nil {
			return err
		}
	}
	return nil
}

// copyFile withholds the end of a file that has changed, since every replica would get the same damage.
func (d *Draft) copyFile(w io.Writer, i int, buffer []byte) error {
	file, err := d.store.cfg.FS.Open(d.paths[i])
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSpoiltDraft, err)
	}
	defer file.Close()
	for left, sum := d.sizes[i], xxh3.New(); left > 0; {
		step := buffer[:min(left, draftStep)]
		if _, err := io.ReadFull(io.TeeReader(file, sum), step); err != nil {
			return fmt.Errorf("%w: %w", ErrSpoiltDraft, err)
		}
		left -= int64(len(step))
		if left == 0 && sum.Sum64() != d.sums[i] {
			return ErrSpoiltDraft
		}
		if _, err := w.Write(step); err != nil {
			return err
		}
	}
	return nil
}

// Discard removes the files.
func (d *Draft) Discard() {
	_ = d.closeFile() // it fails if the disk is full, and the file goes in any case
	for _, path := range d.paths {
		if err := d.store.cfg.FS.Remove(path); err != nil {
			d.store.cfg.Logger.Warn("could not discard a file of a load", "error", err)
		}
	}
	d.paths = nil
}

// AddRows adds the next file of a [Draft], whose records all lie in an interval. It must come before any [Import.Set].
func (im *Import) AddRows(from io.Reader, size int64, in statemachine.Interval) error {
	path, file, err := im.createFile()
	if err != nil {
		return im.checkDisk(err)
	}
	copied, err := io.CopyBuffer(diskWriter{file, im}, io.LimitReader(from, size), make([]byte, diskStep))
	if err == nil && copied < size {
		err = io.ErrUnexpectedEOF
	}
	err = errors.Join(err, im.checkDisk(file.Sync()), file.Close())
	if err == nil && im.store.cfg.Damaged { // see [Import.openFile]
		return errors.Join(im.setAllOf(path), im.store.cfg.FS.Remove(path))
	}
	im.paths, im.firstRow, im.lastRow = append(im.paths, path), []byte(in.Start), []byte(in.End)
	return err
}

// diskWriter tells the errors of a file from those of the connection that it is copied from.
type diskWriter struct {
	file vfs.File
	of   *Import
}

func (w diskWriter) Write(p []byte) (int, error) {
	n, err := w.file.Write(p)
	return n, w.of.checkDisk(err)
}

// setAllOf adds the records of a file one by one.
func (im *Import) setAllOf(path string) error {
	file, err := im.store.cfg.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, im.store.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer reader.Close()
	records, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for record := records.First(); record != nil && err == nil; record = records.Next() {
		var value []byte
		if value, _, err = record.Value(nil); err == nil {
			err = im.Set(record.K.UserKey, value)
		}
	}
	return errors.Join(err, records.Close())
}
