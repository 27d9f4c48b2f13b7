package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A checkpoint is scanned, so its cache need only hold indexes.
const checkpointCacheBytes = 16 << 20

// Checkpoint reads a folder that [Store.Link] or [Store.Follow] made, in any process.
type Checkpoint struct {
	store Store
	tail  string // the path

	mu      sync.RWMutex  // shared by readers
	opening sync.Mutex    // of iterators, which writes to overlay
	overlay *pebble.Batch // the tail, as far as it has been read
	tailAt  int64
}

// readFailure unwinds a scan of a checkpoint, which unlike a store is no reason to stop the process.
type readFailure struct{ error }

// OpenCheckpoint opens a checkpoint for reading.
func OpenCheckpoint(dir string, log *slog.Logger) (*Checkpoint, error) {
	cfg := Config{FS: vfs.Default, Dir: dir, CacheBytes: checkpointCacheBytes, Logger: log, Fail: func(err error) { panic(readFailure{err}) }}
	o := options(cfg, minMemTableBytes, nil)
	o.ReadOnly = true
	o.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // the read fails too
	db, err := pebble.Open(filepath.Join(dir, linksName), o)
	if err != nil {
		return nil, fmt.Errorf("open a checkpoint: %w", err)
	}
	c := &Checkpoint{store: Store{cfg: cfg, options: o, db: db}, tail: filepath.Join(dir, tailName), overlay: db.NewIndexedBatch()}
	if err := c.CatchUp(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// CatchUp takes in the batches that have been added to the tail. It waits for reads that have begun.
func (c *Checkpoint) CatchUp() error {
	file, err := os.Open(c.tail)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	added, err := io.ReadAll(io.NewSectionReader(file, c.tailAt, math.MaxInt64-c.tailAt))
	for err == nil && len(added) >= tailHeaderLen {
		end := tailHeaderLen + int(binary.BigEndian.Uint32(added))
		if end > len(added) {
			break // it is still being written, or never will be
		}
		var batch pebble.Batch
		if err = batch.SetRepr(added[tailHeaderLen:end]); err == nil {
			err = c.overlay.Apply(&batch, nil)
		}
		added, c.tailAt = added[end:], c.tailAt+int64(end)
	}
	return err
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
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.opening.Lock()
	iter, err := c.overlay.NewIter(nil)
	c.opening.Unlock()
	if err != nil {
		return err
	}
	view := &View{&c.store, iter, c.get}
	defer view.Close()
	return read(view)
}

func (c *Checkpoint) get(key []byte) ([]byte, io.Closer, error) {
	c.opening.Lock()
	defer c.opening.Unlock()
	return c.overlay.Get(key)
}

// Close closes the checkpoint, and leaves its folder.
func (c *Checkpoint) Close() error { return errors.Join(c.overlay.Close(), c.store.db.Close()) }
