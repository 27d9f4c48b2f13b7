package store

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A keepsake is a store's files as they were before a repair that may have to delete the only copy of some records.
// It is a Pebble database of links to those files. Each repair makes one, and they go when the store does.
//
// A keepsake lists the intervals that a replica has had between its making and the next one's. For those it is outdated, and the
// next has the later rows and deletions. For any others the next has nothing, or only a part of a copy that was never finished.
type keepsake struct {
	fs  vfs.FS
	dir string
}

func (cfg Config) keepsake(earlier int) keepsake {
	name := "before-salvage"
	if earlier > 0 {
		name = fmt.Sprintf("%s-%d", name, earlier+1)
	}
	return keepsake{cfg.FS, cfg.FS.PathJoin(cfg.Dir, name)}
}

// keepsakes returns them all, the oldest first.
func (cfg Config) keepsakes() (all []keepsake, _ error) {
	for {
		next := cfg.keepsake(len(all))
		if _, err := cfg.FS.Stat(next.dir); errors.Is(err, fs.ErrNotExist) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		all = append(all, next)
	}
}

func (k keepsake) listPath() string { return k.fs.PathJoin(k.dir, "outdated") }

// outdated returns the list, unless that is lost, or the keepsake is from a release that made none.
func (k keepsake) outdated() (list []statemachine.Interval, known bool) {
	file, err := k.fs.Open(k.listPath())
	if err != nil {
		return nil, false
	}
	defer file.Close()
	if gob.NewDecoder(file).Decode(&list) != nil {
		return nil, false
	}
	return list, true
}

func (k keepsake) setOutdated(list []statemachine.Interval) error {
	draft := k.listPath() + ".new"
	file, err := k.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(list), file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(k.fs, draft, k.listPath())
}

func renameDurably(files vfs.FS, from, to string) error {
	if err := files.Rename(from, to); err != nil {
		return err
	}
	dir, err := files.OpenDir(files.PathDir(to))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeKeepsake keeps what has been flushed, unless no replica has run since the last keepsake was made.
func (s *Store) MakeKeepsake() error {
	s.keepsake.Lock()
	defer s.keepsake.Unlock()
	all, err := s.cfg.keepsakes()
	if err != nil {
		return err
	}
	if len(all) > 0 {
		if list, known := all[len(all)-1].outdated(); known && len(list) == 0 {
			return nil
		}
	}
	draft := keepsake{s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.importDir(), "keepsake")}
	if err := errors.Join(s.cfg.FS.RemoveAll(draft.dir), s.db.Checkpoint(draft.dir), draft.setOutdated(nil)); err != nil {
		return err
	}
	return renameDurably(s.cfg.FS, draft.dir, s.cfg.keepsake(len(all)).dir)
}

// NoteOwned says that a replica, which has yet to run, has all the records of some intervals in the store.
func (s *Store) NoteOwned(intervals []statemachine.Interval) {
	s.editOutdated(func(list []statemachine.Interval) []statemachine.Interval {
		return statemachine.Union(slices.Concat(list, intervals))
	})
}

// NoteOrphaned takes that back, for records that are about to be deleted although no replica has brought them up to date.
func (s *Store) NoteOrphaned(intervals []statemachine.Interval) {
	s.editOutdated(func(list []statemachine.Interval) []statemachine.Interval {
		return statemachine.Without(list, intervals)
	})
}

func (s *Store) editOutdated(edit func([]statemachine.Interval) []statemachine.Interval) {
	s.keepsake.Lock()
	defer s.keepsake.Unlock()
	all, err := s.cfg.keepsakes()
	if s.check(err); len(all) == 0 {
		return
	}
	last := all[len(all)-1]
	old, _ := last.outdated()
	if list := edit(old); !slices.Equal(list, old) && last.setOutdated(list) != nil {
		s.check(s.cfg.FS.RemoveAll(last.listPath())) // the disk may be full, and no list is better than a wrong one
	}
}

// read opens a keepsake as a store that can only read its files. The caller holds s.keepsake, since Pebble opens a folder only once at a time.
func (k keepsake) read(s *Store, use func(*Store)) (err error) {
	old := &Store{cfg: s.cfg, options: s.options}
	old.cfg.Dir = k.dir
	if old.db, err = pebble.Open(k.dir, &pebble.Options{FS: k.fs, ReadOnly: true, DisableTableStats: true, Logger: logger{s.cfg}}); err != nil {
		return err
	}
	use(old)
	return old.db.Close()
}

// KeepsakePage is [Buffer.Page] for the keepsakes, without its doubts. Each record is as it last was while a replica had it.
func (s *Store) KeepsakePage(in statemachine.Interval, bytes int) (Page, error) {
	s.keepsake.Lock()
	defer s.keepsake.Unlock()
	all, err := s.cfg.keepsakes()
	records, known := map[string][]byte{}, false
	var outdated []statemachine.Interval
	for _, k := range all {
		err = errors.Join(err, k.read(s, func(old *Store) {
			later, page := old.remnants(in, bytes)
			in.End = page.Next
			maps.DeleteFunc(records, func(key string, _ []byte) bool { return key >= in.End || covers(outdated, key) })
			// A replica keeps outcomes in new intervals as time passes, so the list may lack those. An outcome is right wherever it is found.
			maps.DeleteFunc(later, func(key string, _ []byte) bool {
				return known && key[:1] == statemachine.RowSpace && !covers(outdated, key)
			})
			maps.Copy(records, later)
		}))
		outdated, known = k.outdated()
	}
	return Page{Next: in.End}.with(records), err
}

// DropKeepsakes deletes them all. A crash leaves the oldest ones, whole.
func (s *Store) DropKeepsakes() error {
	s.keepsake.Lock()
	defer s.keepsake.Unlock()
	all, err := s.cfg.keepsakes()
	doomed := s.cfg.FS.PathJoin(s.cfg.importDir(), "keepsake")
	for i := len(all) - 1; i >= 0 && err == nil; i-- {
		err = errors.Join(s.cfg.FS.Rename(all[i].dir, doomed), s.cfg.FS.RemoveAll(doomed))
	}
	return err
}
