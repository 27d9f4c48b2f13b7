package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// cache keeps compressed pieces on disk, one file each, and drops the least recently
// used. Its index lives only in memory, so nothing is ever synced.
type cache struct {
	dir string
	log *slog.Logger

	mu      sync.Mutex
	index   *simplelru.LRU[pieceID, cacheFile]
	filling map[pieceID]chan struct{} // closed when the piece's renderer is done
	limit   int64
	bytes   int64 // of the files in index and of those being written
	serial  uint64
}

type cacheFile struct {
	serial uint64
	bytes  int64
}

func openCache(dir string, limit int64, log *slog.Logger) (*cache, error) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, fmt.Errorf("emptying the export cache: %w", err)
	}
	index, err := simplelru.NewLRU[pieceID, cacheFile](math.MaxInt, nil)
	if err != nil {
		return nil, err
	}
	return &cache{dir: dir, log: log, index: index, filling: map[pieceID]chan struct{}{}, limit: limit}, nil
}

// load puts a piece of plainLen bytes into b, from the disk or else by calling fill.
// While one caller fills a piece the others wait, and then read it from the disk.
func (c *cache) load(ctx context.Context, id pieceID, plainLen int64, b *buffer, fill func() error) (hit bool, err error) {
	// A waiter may find that the filler's client went away, and then one of them takes over.
	// If that leaves nothing cached either, the disk is full, and taking turns would only be slow.
	for range 2 {
		file, cached, filled := c.claim(id)
		if filled != nil {
			select {
			case <-filled:
				continue
			case <-ctx.Done():
				return false, context.Cause(ctx)
			}
		}
		if !cached {
			defer c.unclaim(id)
			return false, c.fill(id, b, fill)
		}
		if c.read(id, file, plainLen, b) {
			return true, nil
		}
	}
	return false, c.fill(id, b, fill)
}

// claim returns the piece's file, or a channel to wait on, or else makes the caller its filler.
func (c *cache) claim(id pieceID) (file cacheFile, cached bool, filled <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if file, ok := c.index.Get(id); ok {
		return file, true, nil
	}
	if filled, ok := c.filling[id]; ok {
		return cacheFile{}, false, filled
	}
	c.filling[id] = make(chan struct{})
	return cacheFile{}, false, nil
}

func (c *cache) unclaim(id pieceID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.filling[id])
	delete(c.filling, id)
}

// read reports whether the file was there and sound. If not, it is forgotten.
func (c *cache) read(id pieceID, file cacheFile, plainLen int64, b *buffer) bool {
	b.frames = slices.Grow(b.frames[:0], int(file.bytes))[:file.bytes]
	f, err := os.Open(c.path(file))
	if err == nil {
		_, err = io.ReadFull(f, b.frames)
		f.Close()
	}
	if err == nil {
		err = b.frames.check(plainLen)
	}
	if err == nil {
		return true
	}
	if !errors.Is(err, os.ErrNotExist) {
		c.log.Warn("dropping an unreadable piece from the export cache", "file", c.path(file), "error", err)
	}
	c.retain(func(other pieceID) bool { return other != id })
	return false
}

func (c *cache) fill(id pieceID, b *buffer, fill func() error) error {
	if err := fill(); err != nil {
		return err
	}
	file, evicted, ok := c.reserve(int64(len(b.frames)))
	c.remove(evicted)
	if !ok {
		return nil
	}
	err := os.WriteFile(c.path(file), b.frames, 0o600)
	if err != nil {
		c.log.Debug("not caching a piece", "error", err)
	}
	c.mu.Lock()
	keep := err == nil && c.limit > 0 && !c.index.Contains(id)
	if keep {
		c.index.Add(id, file)
	} else {
		c.bytes -= file.bytes
	}
	c.mu.Unlock()
	if !keep {
		c.remove([]cacheFile{file})
	}
	return nil
}

// reserve makes room for a new file, if it can. The caller removes the evicted ones.
func (c *cache) reserve(bytes int64) (file cacheFile, evicted []cacheFile, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.bytes+bytes > c.limit {
		if bytes > c.limit || c.index.Len() == 0 {
			return cacheFile{}, evicted, false
		}
		_, oldest, _ := c.index.RemoveOldest()
		c.bytes -= oldest.bytes
		evicted = append(evicted, oldest)
	}
	c.serial++
	c.bytes += bytes
	return cacheFile{c.serial, bytes}, evicted, true
}

// retain drops every piece for which keep is false.
func (c *cache) retain(keep func(pieceID) bool) {
	var dropped []cacheFile
	c.mu.Lock()
	for _, id := range c.index.Keys() {
		if !keep(id) {
			file, _ := c.index.Peek(id)
			c.index.Remove(id)
			c.bytes -= file.bytes
			dropped = append(dropped, file)
		}
	}
	c.mu.Unlock()
	c.remove(dropped)
}

func (c *cache) remove(files []cacheFile) {
	for _, file := range files {
		if err := os.Remove(c.path(file)); err != nil && !errors.Is(err, os.ErrNotExist) {
			c.log.Warn("cannot remove a piece from the export cache", "error", err)
		}
	}
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// close empties the cache, and keeps fetches that are still in flight from adding to it.
func (c *cache) close() {
	c.mu.Lock()
	c.limit = 0
	c.mu.Unlock()
	c.retain(func(pieceID) bool { return false })
}

func (c *cache) path(file cacheFile) string {
	return filepath.Join(c.dir, strconv.FormatUint(file.serial, 10))
}
