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

// An archive is a store's files as they were before a repair that may have to delete the only copy of some records.
// It is a Pebble database of links to those files. Each repair makes one, and they go when the store does.
//
// An archive lists the intervals that a replica has had between its making and the next one's. For those it is outdated, and the
// next has the later rows and deletions. For any others the next has nothing, or only a part of a copy that was never finished.
type archive struct {
	fs  vfs.FS
	dir string
}

func (cfg Config) archive(earlier int) archive {
	name := "before-salvage"
	if earlier > 0 {
		name = fmt.Sprintf("%s-%d", name, earlier+1)
	}
	return archive{cfg.FS, cfg.FS.PathJoin(cfg.Dir, name)}
}

// archives returns them all, the oldest first.
func (cfg Config) archives() (all []archive, _ error) {
	for {
		next := cfg.archive(len(all))
		if _, err := cfg.FS.Stat(next.dir); errors.Is(err, fs.ErrNotExist) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		all = append(all, next)
	}
}

func (k archive) listPath() string { return k.fs.PathJoin(k.dir, "outdated") }

// outdated returns the list, unless that is lost, or the archive is from a release that made none.
func (k archive) outdated() (list []statemachine.Interval, known bool) {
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

func (k archive) setOutdated(list []statemachine.Interval) error {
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

// MakeArchive keeps what has been flushed, unless no replica has run since the last archive was made.
func (s *Store) MakeArchive() error {
	s.archive.Lock()
	defer s.archive.Unlock()
	all, err := s.cfg.archives()
	if err != nil {
		return err
	}
	if len(all) > 0 {
		if list, known := all[len(all)-1].outdated(); known && len(list) == 0 {
			return nil
		}
	}
	draft := archive{s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.importDir(), "keepsake")}
	if err := errors.Join(s.cfg.FS.RemoveAll(draft.dir), s.db.Checkpoint(draft.dir), draft.fillManifest(s.cfg.Dir), draft.setOutdated(nil)); err != nil {
		return err
	}
	return renameDurably(s.cfg.FS, draft.dir, s.cfg.archive(len(all)).dir)
}

// fillManifest gives an archive the store's manifest of the same name, if its own is empty. Pebble's checkpoint copies only as many bytes as it has
// written to a manifest since it was opened, and it writes none until its first change. The manifest that it opened has not changed since.
func (k archive) fillManifest(storeDir string) error {
	found, err := pebble.Peek(k.dir, k.fs)
	if err != nil {
		return err
	}
	if info, err := k.fs.Stat(found.ManifestFilename); err != nil || info.Size() > 0 {
		return err
	}
	draft := k.fs.PathJoin(k.dir, "manifest.new")
	if err := vfs.Copy(k.fs, k.fs.PathJoin(storeDir, k.fs.PathBase(found.ManifestFilename)), draft); err != nil {
		return err
	}
	return renameDurably(k.fs, draft, found.ManifestFilename)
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
	s.archive.Lock()
	defer s.archive.Unlock()
	all, err := s.cfg.archives()
	s.check(err)
	if len(all) == 0 {
		return
	}
	last := all[len(all)-1]
	old, _ := last.outdated()
	if list := edit(old); !slices.Equal(list, old) && last.setOutdated(list) != nil {
		s.check(s.cfg.FS.RemoveAll(last.listPath())) // the disk may be full, and no list is better than a wrong one
	}
}

// read opens an archive as a store that can only read its files. The caller holds s.archive, since Pebble opens a folder only once at a time.
// It passes over one that is damaged, as over a bad block.
func (k archive) read(s *Store, use func(*Store)) (err error) {
	old := &Store{cfg: s.cfg, options: s.options, runs: s.runs}
	old.cfg.Dir = k.dir
	if err = k.fillManifest(s.cfg.Dir); err == nil { // an earlier release may have made it
		old.db, err = pebble.Open(k.dir, &pebble.Options{FS: k.fs, ReadOnly: true, DisableTableStats: true, Logger: logger{s.cfg}})
	}
	if isRefusal(err) {
		return err
	} else if err != nil {
		s.cfg.Logger.Error("an archive of the store is damaged, so a recovery does without its rows", "folder", k.dir, "error", err)
		return nil
	}
	use(old)
	return old.db.Close()
}

// ArchivePage is [Buffer.Page] for the archives, without its taints. Each record is as it last was while a replica had it.
func (s *Store) ArchivePage(in statemachine.Interval, bytes int) (Page, error) {
	s.archive.Lock()
	defer s.archive.Unlock()
	all, err := s.cfg.archives()
	records, shadowed, known := map[string][]byte{}, map[string]bool{}, false
	var outdated []statemachine.Interval
	for _, k := range all {
		err = errors.Join(err, k.read(s, func(old *Store) {
			later, page := old.readEachFile(in, bytes)
			in.End = page.Next
			maps.DeleteFunc(records, func(key string, _ []byte) bool { return key >= in.End || covers(outdated, key) })
			// A replica keeps outcomes in new intervals as time passes, so the list may lack those. An outcome is right wherever it is found.
			maps.DeleteFunc(later, func(key string, _ []byte) bool {
				return known && key[:1] == statemachine.RowSpace && !covers(outdated, key)
			})
			maps.Copy(records, later)
			maps.DeleteFunc(shadowed, func(key string, _ bool) bool { _, replaced := later[key]; return replaced })
			for _, key := range old.shadowed(slices.Sorted(maps.Keys(later)), page) {
				shadowed[key] = true
			}
		}))
		outdated, known = k.outdated()
	}
	maps.DeleteFunc(shadowed, func(key string, _ bool) bool { return records[key] == nil })
	return Page{Next: in.End, Shadowed: slices.Sorted(maps.Keys(shadowed))}.with(records), err
}

// DropArchives deletes them all. A crash leaves the oldest ones, whole.
func (s *Store) DropArchives() error {
	s.archive.Lock()
	defer s.archive.Unlock()
	all, err := s.cfg.archives()
	doomed := s.cfg.FS.PathJoin(s.cfg.importDir(), "keepsake")
	for i := len(all) - 1; i >= 0 && err == nil; i-- {
		err = errors.Join(s.cfg.FS.Rename(all[i].dir, doomed), s.cfg.FS.RemoveAll(doomed))
	}
	return err
}
