package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/coldread"
)

// TableFile numbers the files that hold the store's records: the database's, and then those of runs. A later file of a kind has a higher number.
type TableFile uint64

func (s *Store) pathOf(table TableFile) string {
	return s.cfg.FS.PathJoin(s.cfg.Dir, fmt.Sprintf("%06d.sst", table))
}

// TableFiles returns the files that are in use, in order.
func (s *Store) TableFiles() (files []TableFile) {
	levels, err := s.db.SSTables()
	s.check(err)
	for _, table := range slices.Concat(levels...) {
		files = append(files, TableFile(table.BackingSSTNum))
	}
	slices.Sort(files)
	return append(slices.Compact(files), s.runTables()...)
}

var errReplaced = errors.New("the file is no longer in use")

// ScrubTable checks every block of a file as it is on the disk. It calls pace before each read. A file that is no longer in use passes.
func (s *Store) ScrubTable(table TableFile, pace func(bytes int) error) error {
	if table >= runFiles {
		return s.scrubRuns(table, pace)
	}
	path := s.pathOf(table)
	var stopped error
	file, err := coldread.Open(s.rereading(), path, func(bytes int) error {
		// An open file keeps its room, which the disk guard may be waiting for.
		if _, err := s.cfg.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return errReplaced
		}
		stopped = pace(bytes)
		return stopped
	})
	if err == nil {
		err = s.checkBlocks(file)
	}
	if err == nil || stopped != nil || !slices.Contains(s.TableFiles(), table) {
		return stopped
	}
	return asDamage(path, err)
}

// ScrubWithin checks at once the files that have some keys of an interval.
func (s *Store) ScrubWithin(in statemachine.Interval) error {
	levels, err := s.db.SSTables()
	s.check(err)
	for _, table := range slices.Concat(levels...) {
		if err == nil && boundsOf(table).Overlaps(in) {
			err = s.ScrubTable(TableFile(table.BackingSSTNum), unpaced)
		}
	}
	for _, f := range s.runs.Within(in) {
		if err == nil {
			err = s.scrubRuns(runFiles+TableFile(f.ID), unpaced)
		}
	}
	return err
}

func (s *Store) checkBlocks(file *coldread.File) error {
	reader, err := s.readerOf(context.Background(), file)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// ScrubManifest checks that the next start could find and read the manifest. It calls pace before each read.
func (s *Store) ScrubManifest(pace func(bytes int) error) error {
	if s.checkMarkers() != nil { // a listing may miss both names of one that is being moved
		if err := s.checkMarkers(); err != nil {
			return asDamage(s.cfg.Dir, err)
		}
	}
	want := s.witness.vouched()
	if want == (synced{}) { // a store of an earlier release has no note until its first change
		return nil
	}
	path := s.cfg.FS.PathJoin(s.cfg.Dir, fmt.Sprintf("MANIFEST-%06d", want.manifest))
	var stopped error
	file, err := coldread.Open(s.rereading(), path, func(bytes int) error { stopped = pace(bytes); return stopped })
	if err == nil {
		defer file.Close()
		if sound, why := readSound(io.NewSectionReader(file, 0, want.bytes)); sound < want.bytes {
			err = fmt.Errorf("it can be read only up to byte %d of %d: %w", sound, want.bytes, why)
		}
	}
	if err == nil || stopped != nil || s.witness.vouched().manifest != want.manifest {
		return stopped
	}
	return asDamage(path, err)
}

// checkMarkers looks for the empty files whose names give Pebble its manifest and its format.
func (s *Store) checkMarkers() error {
	found, err := pebble.Peek(s.cfg.Dir, s.cfg.FS)
	if err == nil && (!found.Exists || found.FormatMajorVersion != s.db.FormatMajorVersion()) {
		return errors.New("a marker file is missing")
	}
	return err
}

func (s *Store) rereading() vfs.FS { return s.cfg.rereading() }

func asDamage(path string, err error) error {
	if isRefusal(err) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return fmt.Errorf("%w: %s: %w", errScrubbed, path, err)
}

var errScrubbed = errors.New("a file of the store is damaged")
