package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/host"
)

// importFileBytes keeps imported files small enough for compactions to work on.
const importFileBytes = 32 << 20

// Import collects records in files beside the store, and then adds them all at once.
type Import struct {
	store  *Store
	paths  []string
	writer *sstable.Writer
	space  byte   // of the writer's keys
	epoch  string // the prefix of the last outcome

	history  int64 // bytes of the finished files that are history
	admitted int64 // the part of those for which room has been taken

	cleared, toClear []statemachine.Interval // all that it replaces, and the part that no file deletes yet

	spares bool                  // the store keeps them
	states []statemachine.Record // whose spares have yet to be added

	firstRow, lastRow []byte   // for the row cache
	outcomes          []uint64 // for the filter
}

// NewImport starts an import. The caller must Discard it in the end.
func (s *Store) NewImport() *Import { return s.NewReplacement(nil) }

// NewReplacement starts an import that also deletes what is in some intervals, in the same atomic step.
func (s *Store) NewReplacement(cleared []statemachine.Interval) *Import {
	spares := s.hasSpares()
	if spares {
		cleared = withSpares(cleared)
	}
	cleared = statemachine.Union(cleared)
	return &Import{store: s, spares: spares, cleared: cleared, toClear: slices.Clone(cleared)}
}

// importDir is emptied at each start.
func (cfg Config) importDir() string { return cfg.FS.PathJoin(cfg.Dir, "import") }

func (s *Store) clearImports() error {
	if err := s.cfg.FS.RemoveAll(s.cfg.importDir()); err != nil {
		return err
	}
	return s.cfg.FS.MkdirAll(s.cfg.importDir(), 0o700)
}

// Set adds a record. Keys must rise.
func (im *Import) Set(key, value []byte) error { return im.checkDisk(im.set(key, value)) }

// checkDisk fails the store if err shows that its disk is broken. A full disk, or a bad record, fails only the import.
func (im *Import) checkDisk(err error) error {
	if _, fromSystem := errors.AsType[syscall.Errno](err); fromSystem && !host.DiskIsFull(err) {
		im.store.cfg.Fail(fmt.Errorf("write a replica's files: %w", err))
	}
	return err
}

func (s *Store) newImportPath() string {
	return s.cfg.FS.PathJoin(s.cfg.importDir(), fmt.Sprintf("%016x.sst", rand.Uint64()))
}

func (im *Import) createFile() (path string, _ vfs.File, _ error) {
	s := im.store
	path = s.newImportPath()
	file, err := s.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, err
	}
	return path, vfs.NewSyncingFile(&yieldingFile{File: file, name: path, pacer: &s.pacer}, vfs.SyncingFileOptions{BytesPerSync: 512 << 10}), nil
}

// openFile begins a file for one kind of record.
func (im *Import) openFile(space byte) error {
	s := im.store
	path, file, err := im.createFile()
	if err != nil {
		return err
	}
	im.writer, im.paths, im.space = s.newTableWriter(file), append(im.paths, path), space
	// To place a file that lies wholly within another's bounds, Pebble reads that other one, and may do so in a flush that
	// cannot be given up. So a damaged store gets one file for each kind of record, which begins before any that it has.
	if s.cfg.Damaged {
		return im.writer.Delete([]byte{space})
	}
	return nil
}

// finishBefore writes out all that comes before a key. The files must not overlap, so each has the deletions up to the next one's first key.
func (im *Import) finishBefore(key string) error {
	for im.writer != nil || len(im.toClear) > 0 && im.toClear[0].Start[0] < key[0] {
		if im.writer == nil {
			if err := im.openFile(im.toClear[0].Start[0]); err != nil {
				return err
			}
		}
		for end := min(key, spaceOf(im.space).End); len(im.toClear) > 0 && im.toClear[0].Start < end; {
			in := &im.toClear[0]
			if err := im.writer.DeleteRange([]byte(in.Start), []byte(min(in.End, end))); err != nil {
				return err
			}
			in.Start = end
			if in.End <= end {
				im.toClear = im.toClear[1:]
			}
		}
		if err := im.closeFile(); err != nil {
			return err
		}
	}
	return nil
}

func (im *Import) set(key, value []byte) error {
	if key[0] > statemachine.SpareSpace[0] {
		if err := im.addSpares(); err != nil {
			return err
		}
	}
	// Between two epochs lie other ranges' newest outcomes, and a file that spans any record of a memtable forces its flush.
	newEpoch := key[0] == statemachine.RepeatSpace[0] && len(key) > statemachine.EpochPrefixLen && im.epoch != string(key[:statemachine.EpochPrefixLen])
	if newEpoch {
		im.epoch = string(key[:statemachine.EpochPrefixLen])
	}
	if im.writer == nil || key[0] != im.space || !im.store.cfg.Damaged && (newEpoch || im.writer.Raw().EstimatedSize() > importFileBytes) {
		if err := im.finishBefore(string(key)); err != nil {
			return err
		}
		if err := im.openFile(key[0]); err != nil {
			return err
		}
	}
	switch string(key[:1]) {
	case statemachine.RowSpace:
		im.lastRow = append(im.lastRow[:0], key...)
		if im.firstRow == nil {
			im.firstRow = bytes.Clone(key)
		}
	case statemachine.HistorySpace:
		if prefix, shelved := statemachine.BucketOf(string(key)); shelved {
			im.store.buckets.add(prefix, int64(len(value)))
		}
	case statemachine.StateSpace:
		if im.spares {
			im.states = append(im.states, statemachine.Record{Key: string(key), Value: bytes.Clone(value)})
		}
	case statemachine.RepeatSpace:
		im.outcomes = append(im.outcomes, im.store.repeats.hash(string(key)))
	}
	return im.writer.Set(key, value)
}

func (im *Import) closeFile() error {
	w := im.writer
	im.writer = nil
	if w == nil {
		return nil
	}
	if err := w.Close(); err != nil || !isHeld(string(im.space)) {
		return err
	}
	table, err := w.Metadata()
	if err == nil {
		im.history += int64(table.Size)
	}
	return err
}

// Finish writes out the last file.
func (im *Import) Finish() error {
	if err := im.addSpares(); err != nil {
		return im.checkDisk(err)
	}
	return im.checkDisk(im.finishBefore("\xff"))
}

// Commit adds the finished records, atomically and durably. They become durable ahead of any
// batch that is not yet flushed, so flush first if one of those must not be replayed over them.
func (im *Import) Commit() { im.commit(nil) }

// ReplaceSpace is [Import.Commit] for an import that takes the place of all records of one kind. Unlike a
// deletion, this takes the old files out of the store, so that no later scan can come to a bad block in them.
// A [Frozen] that is open no longer finds those records.
func (im *Import) ReplaceSpace(space byte) {
	im.store.Flush()
	all := spaceOf(space)
	if isState(all.Start) { // their spares come next
		all.End = spaceOf(statemachine.SpareSpace[0]).End
	}
	im.commit(&pebble.KeyRange{Start: []byte(all.Start), End: []byte(all.End)})
}

func (im *Import) commit(excised *pebble.KeyRange) {
	if durable := im.store.ingest(im.paths, excised); !durable {
		im.store.Flush()
	}
	im.paths = nil
	im.leaveRoom()
	im.store.committed(im.cleared, nil)
	im.store.reclaimer.note(im.cleared)
	if im.firstRow != nil {
		rows := statemachine.Interval{Start: string(im.firstRow), End: string(im.lastRow) + "\x00"}
		im.store.voidRows(rows)
		im.store.preloader.addImported(rows)
	}
	im.store.repeats.add(im.outcomes)
}

// Discard removes whatever was not committed.
func (im *Import) Discard() {
	err := im.closeFile()
	im.leaveRoom()
	for _, path := range im.paths {
		err = errors.Join(err, im.store.cfg.FS.Remove(path))
	}
	if err != nil {
		im.store.cfg.Logger.Warn("could not discard an import", "error", err)
	}
}

// ingest adds files to the store. Those that overlap a memtable only queue behind it, and are not durable until the next flush.
// So do all if the excised span overlaps one, which Pebble does not report.
func (s *Store) ingest(paths []string, excised *pebble.KeyRange) (durable bool) {
	s.watch.importing.Lock()
	defer s.watch.importing.Unlock()
	s.pacer.hurrying(func() { // it may wait for a flush
		var stats pebble.IngestOperationStats
		var err error
		if excised == nil {
			stats, err = s.db.IngestWithStats(context.Background(), paths)
		} else {
			stats, err = s.db.IngestAndExcise(context.Background(), paths, nil, nil, *excised)
		}
		s.check(err)
		durable = excised == nil && stats.MemtableOverlappingFiles == 0
	})
	return durable
}
