package store

import (
	"errors"
	"io/fs"
)

// A keepsake is a store's files as they were before a repair that may have to delete the only copy of some records.
// It is a Pebble database of links to those files. Nothing reads it, and it goes when the store does.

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

// DropKeepsake deletes the keepsake, if there is one.
func (s *Store) DropKeepsake() error { return s.cfg.FS.RemoveAll(s.cfg.keepsakeDir()) }
