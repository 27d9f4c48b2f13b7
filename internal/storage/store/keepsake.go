package store

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A keepsake is a store's files as they were before a repair that may have to delete the only copy of some records.
// It is a Pebble database of links to those files. Only a recovery reads it, and it goes when the store does.

func (cfg Config) keepsakeDir() string { return cfg.FS.PathJoin(cfg.Dir, "before-salvage") }

// MakeKeepsake keeps what has been flushed, unless there is a keepsake already.
func (s *Store) MakeKeepsake() error {
	if _, err := s.cfg.FS.Stat(s.cfg.keepsakeDir()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	unfinished := s.cfg.FS.PathJoin(s.cfg.importDir(), "keepsake")
	if err := errors.Join(s.cfg.FS.RemoveAll(unfinished), s.db.Checkpoint(unfinished)); err != nil {
		return err
	}
	return s.cfg.FS.Rename(unfinished, s.cfg.keepsakeDir()) // the next flush syncs the folder
}

// KeepsakePage is [Buffer.Page] for the keepsake. If there is none, the error is [fs.ErrNotExist].
func (s *Store) KeepsakePage(in statemachine.Interval, bytes int) (Page, error) {
	s.keepsake.Lock() // Pebble opens a folder only once at a time
	defer s.keepsake.Unlock()
	old := &Store{cfg: s.cfg, options: s.options}
	old.cfg.Dir = s.cfg.keepsakeDir()
	_, err := s.cfg.FS.Stat(old.cfg.Dir)
	if err == nil {
		old.db, err = pebble.Open(old.cfg.Dir, &pebble.Options{FS: s.cfg.FS, ReadOnly: true, DisableTableStats: true, Logger: logger{s.cfg}})
	}
	if err != nil {
		return Page{}, err
	}
	records, page := old.remnants(in, bytes)
	return page.with(records), old.db.Close()
}

// DropKeepsake deletes the keepsake, if there is one.
func (s *Store) DropKeepsake() error {
	s.keepsake.Lock()
	defer s.keepsake.Unlock()
	return s.cfg.FS.RemoveAll(s.cfg.keepsakeDir())
}
