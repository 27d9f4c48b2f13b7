package store

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomToOpen is more than a new manifest, and whatever else a node writes as it starts, takes of a nearly full disk.
const roomToOpen = 64 << 20

// MakeRoom deletes the tables that unfinished flushes, compactions and imports have left in a closed store, if its disk is nearly full.
// Pebble deletes them too, but only once it has written a new manifest, for which they may have left no room.
func MakeRoom(fs vfs.FS, dir string, log *slog.Logger) error {
	if disk, err := fs.GetDiskUsage(dir); err != nil || disk.AvailBytes >= roomToOpen {
		return nil //nolint:nilerr // there is no store yet, or Open will say what is wrong
	}
	cfg := Config{FS: fs, Dir: dir, Logger: log, Fail: func(err error) { log.Error("could not look at the store", "error", err) }}
	if err := fs.RemoveAll(cfg.importDir()); err != nil {
		return err
	}
	live, err := liveTables(cfg)
	if err != nil {
		log.Warn("could not tell which of the store's tables are in use, so none is deleted", "error", err)
		return nil // Open will say what is wrong
	}
	names, err := fs.List(dir)
	for _, name := range names {
		if isTable(name) && !live[name] {
			err = errors.Join(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// liveTables returns the names of the tables that the manifest has. It syncs the manifest, whose last record a kill may have left in memory.
func liveTables(cfg Config) (map[string]bool, error) {
	if _, err := checkManifest(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	found, err := pebble.Peek(cfg.Dir, cfg.FS)
	if err != nil {
		return nil, err
	}
	manifest, err := cfg.FS.Open(found.ManifestFilename)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(manifest.Sync(), manifest.Close()); err != nil {
		return nil, err
	}
	db, err := pebble.Open(cfg.Dir, &pebble.Options{FS: cfg.FS, ReadOnly: true, DisableTableStats: true, Logger: logger{cfg}})
	if err != nil {
		return nil, err
	}
	levels, err := db.SSTables()
	live := map[string]bool{}
	for _, tables := range levels {
		for _, table := range tables {
			live[tableName(table)] = true
		}
	}
	return live, errors.Join(err, db.Close())
}

func tableName(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }
