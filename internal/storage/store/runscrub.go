package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
)

// A file of runs is checked through the pointers to it. So a value that has been deleted, or that a crash has torn before its pointer was
// flushed, is no damage, and a bad one needs no rewriting once it has been released or replaced.

// runFiles is added to the number of a file of runs. By itself it stands for all that have pointers and are missing.
const runFiles TableFile = 1 << 63

var allBuckets = statemachine.WholeBucket(statemachine.CommonShelf)

// runTables lists the missing files only on a damaged store, since finding them takes a scan of all history.
func (s *Store) runTables() (files []TableFile) {
	if s.cfg.Damaged && s.hasRuns() {
		files = append(files, runFiles)
	}
	for _, f := range s.runs.Within(allBuckets) {
		files = append(files, runFiles+TableFile(f.ID))
	}
	return files
}

// badValues returns the keys whose values in a file of runs cannot be read, and why the first cannot.
func (s *Store) badValues(table TableFile, pace func(bytes int) error) (keys []statemachine.Interval, damage, _ error) {
	records := s.pointersTo(table)
	reader := s.runs.NewScrubber(pace)
	defer reader.Close()
	for _, record := range records {
		_, err := reader.Read([]byte(record.key), record.Pointer)
		if err != nil && !IsCorrupt(err) {
			return nil, nil, err
		}
		if err != nil && s.stillPoints(record) {
			keys, damage = append(keys, statemachine.Only(record.key)), cmp.Or(damage, err)
		}
	}
	return statemachine.Union(keys), damage, nil
}

type keyedPointer struct {
	key string
	runs.Pointer
}

// pointersTo returns those whose values should be on the disk, in the file's order. It stops at a bad block of the database, which is found when its own file is checked.
func (s *Store) pointersTo(table TableFile) (records []keyedPointer) {
	id, keys := runs.ID(table-runFiles), allBuckets
	wanted := func(p runs.Pointer) bool {
		_, present := s.runs.Find(p.File)
		return !present
	}
	if id != 0 {
		f, present := s.runs.Find(id)
		if !present {
			return nil
		}
		keys, wanted = f.Keys, func(p runs.Pointer) bool { return p.File == id && f.HasSynced(p) }
	}
	_ = s.scanPointers(keys, func(key []byte, p runs.Pointer) bool {
		if wanted(p) {
			records = append(records, keyedPointer{string(key), p})
		}
		return true
	})
	slices.SortFunc(records, func(a, b keyedPointer) int { return cmp.Compare(a.Offset, b.Offset) })
	return records
}

// stillPoints reports whether a record has not been released since it was listed.
func (s *Store) stillPoints(record keyedPointer) (same bool) {
	_ = s.scanPointers(statemachine.Only(record.key), func(_ []byte, p runs.Pointer) bool {
		same = p == record.Pointer
		return false
	})
	return same
}

func (s *Store) scrubRuns(table TableFile, pace func(bytes int) error) error {
	_, damage, err := s.badValues(table, func(bytes int) error {
		if _, present := s.runs.Find(runs.ID(table - runFiles)); !present { // an open file keeps its room
			return errReplaced
		}
		return pace(bytes)
	})
	if errors.Is(err, errReplaced) {
		return nil
	}
	return cmp.Or(err, damage)
}

// undeletedValues is [Store.Rewrite] for a file of runs, which can stay as it is once its bad values are durably deleted.
func (s *Store) undeletedValues(table TableFile) ([]statemachine.Interval, error) {
	keys, _, err := s.badValues(table, unpaced)
	if len(keys) == 0 {
		s.Flush()
	}
	return keys, err
}

func unpaced(int) error { return nil }
