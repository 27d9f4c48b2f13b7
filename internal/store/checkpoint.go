package store

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A checkpoint is scanned, so its cache need only hold indexes.
const checkpointCacheBytes = 16 << 20

// Link makes a checkpoint in a new folder: hard links to what the store has flushed.
// That is what a crash would leave, so each replica's records there match its state.
func (s *Store) Link(dir string) error { return s.db.Checkpoint(dir) }

// Checkpoint reads a folder that [Store.Link] made, in any process.
type Checkpoint struct{ store Store }

// readFailure unwinds a scan of a checkpoint, which unlike a store is no reason to stop the process.
type readFailure struct{ error }

// OpenCheckpoint opens a checkpoint for reading.
func OpenCheckpoint(dir string, log *slog.Logger) (*Checkpoint, error) {
	cfg := Config{FS: vfs.Default, Dir: dir, CacheBytes: checkpointCacheBytes, Logger: log, Fail: func(err error) { panic(readFailure{err}) }}
	o := options(cfg, minMemTableBytes)
	o.ReadOnly = true
	o.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // the read fails too
	db, err := pebble.Open(dir, o)
	if err != nil {
		return nil, fmt.Errorf("open a checkpoint: %w", err)
	}
	return &Checkpoint{Store{cfg: cfg, options: o, db: db}}, nil
}

// Read calls read with a view. If a file cannot be read, it stops read and fails.
func (c *Checkpoint) Read(read func(*View) error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case readFailure:
			err = fmt.Errorf("read a checkpoint: %w", cause.error)
		default:
			panic(cause)
		}
	}()
	view := c.store.View()
	defer view.Close()
	return read(view)
}

// Close closes the checkpoint, and leaves its folder.
func (c *Checkpoint) Close() error { return c.store.db.Close() }
