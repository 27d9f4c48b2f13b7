// Package cache keeps the renderings of pieces in files, with each instant's edits appended.
//
// Invariants:
//   - The cache is disposable: losing or damaging it costs a scan and nothing else.
//   - One caller at a time fills a piece, at whatever instant, so that each can build on the last one's work.
//   - No hold of the lock takes longer as the cache grows.
package cache

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// mostEntries bounds the index, which would otherwise grow with pieces times instants: a patch takes little disk.
const mostEntries = 400_000

// Cache keeps renderings on disk, and drops the least recently used.
// Its index lives only in memory, so nothing is ever synced.
type Cache struct {
	prefix       string
	log          *slog.Logger
	disk         *disk
	hot          *hotSet
	hits         prometheus.Counter
	turns        turns
	mostEntries  int
	mostKeptOpen int32
	closed       atomic.Bool

	mu      sync.Mutex
	pieces  map[piece.ID][]*Entry // by instant
	recent  *simplelru.LRU[*Entry, time.Time]
	limit   int64
	bytes   int64 // of all files, and of what is being written to them
	serial  uint64
	evicted evictions

	heldBytes, mostHeld int64 // of those files, in memory
}

// New returns a cache whose files' paths begin with prefix.
func New(prefix string, limit int64, scale memory.Scale, pacer *pace.Pacer, metrics *metrics.Set, log *slog.Logger) (*Cache, error) {
	recent, err := simplelru.NewLRU[*Entry, time.Time](math.MaxInt, nil)
	if err != nil {
		return nil, err
	}
	hot, err := newHotSet(scale)
	if err != nil {
		return nil, err
	}
	return &Cache{
		// A frame's CRC covers its file's name, so no other run or node may use the same name.
		prefix: prefix + rand.Text()[:13] + "-", log: log, disk: &disk{pacer}, hits: metrics.CacheHits, hot: hot, limit: limit,
		mostEntries: scale.Count(mostEntries), mostKeptOpen: mostKeptOpen(), pieces: map[piece.ID][]*Entry{}, recent: recent,
	}, nil
}

// exact returns the rendering that a request asks for, or nil.
func (c *Cache) exact(req piece.Request) *Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nearest(req, func(e *Entry) bool { return e.ts == req.TS && e.holds.Suit(req.Entitled) })
}

// Offer returns the cached rendering from which the requested one can best be made by edits, and an offer that describes it. The entry is nil if there is none.
// The offer's index is from piece.SpareIndexes.
func (c *Cache) Offer(ctx context.Context, req piece.Request) (*Entry, piece.Offer) {
	var room int64
	c.mu.Lock()
	old := c.nearest(req, func(e *Entry) bool { return req.Entitled.Covers(min(e.holds.Oldest, req.TS)) })
	patched := old != nil
	if patched {
		room = old.room(req.Want.Size.Bytes)
	} else {
		old = c.nearest(req, func(e *Entry) bool { return !e.holds.Shape.Patched() })
	}
	useless := old == nil || old.spent() || patched && room <= 0
	c.mu.Unlock()
	if useless {
		return nil, piece.Offer{}
	}
	index, err := old.file.read(ctx, piece.SpareIndexes.Grow(nil, old.index.Total), old.indexLayout, c.disk)
	if err != nil {
		c.dropUnreadable(ctx, old, err)
		return nil, piece.Offer{}
	}
	return old, piece.Offer{TS: old.ts, Tally: old.tally, Room: room, Index: old.index, IndexData: index, Digest: old.holds.Digest}
}

// Unpatched puts into b the frames and index of the rendering that a request asks for, if it has been neither patched nor edited.
func (c *Cache) Unpatched(ctx context.Context, req piece.Request, b *piece.Buffer) (index patch.Shape, ok bool) {
	e := c.exact(req)
	if e == nil || e.depth > 0 || e.holds.Shape.Patched() || !c.read(ctx, e, b) {
		return index, false
	}
	return e.index, c.readIndex(ctx, e, b)
}

func (c *Cache) readIndex(ctx context.Context, e *Entry, b *piece.Buffer) bool {
	var err error
	if b.Index, err = e.file.read(ctx, piece.SpareIndexes.Grow(nil, e.index.Total), e.indexLayout, c.disk); err != nil {
		c.dropUnreadable(ctx, e, err)
	}
	return err == nil
}

// nearest returns, of the piece's renderings that fit, the last at or before the request's instant,
// or else the first after it, or nil. The caller holds mu.
func (c *Cache) nearest(req piece.Request, fits func(*Entry) bool) (best *Entry) {
	for _, e := range c.pieces[req.Piece()] {
		if (best == nil || e.ts <= req.TS) && fits(e) {
			best = e
		}
	}
	if best != nil {
		c.recent.Add(best, time.Now())
	}
	return best
}

func findInstant(entries []*Entry, ts base.Timestamp) (int, bool) {
	return slices.BinarySearchFunc(entries, ts, func(e *Entry, ts base.Timestamp) int { return cmp.Compare(e.ts, ts) })
}

// share does what [Cache.read] does, for a caller that will not write to b, so that b may share its memory with other readers.
func (c *Cache) share(ctx context.Context, e *Entry, b *piece.Buffer) bool {
	if c.hot.lend(e, b) {
		return true
	}
	if !c.read(ctx, e, b) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent.Contains(e) {
		c.hot.keep(e, b, 0)
	}
	return true
}

// read puts a rendering into b, and reports whether it was there and sound. If not, it is forgotten.
func (c *Cache) read(ctx context.Context, e *Entry, b *piece.Buffer) bool {
	var err error
	if b.Frames, err = e.file.readFrames(ctx, piece.SpareFrames.Grow(b.Frames[:0], e.layout.Len()), e.layout, c.disk); err == nil {
		err = b.Frames.Check(e.holds.Shape.Total)
	}
	if err != nil {
		b.Frames = b.Frames[:0]
		c.dropUnreadable(ctx, e, err)
		return false
	}
	e.checked.Store(new(time.Now()))
	return true
}

// dropUnreadable forgets all that is in e's file, unless the reader merely gave up.
func (c *Cache) dropUnreadable(ctx context.Context, e *Entry, err error) {
	if ctx.Err() != nil {
		return
	}
	if !errors.Is(err, os.ErrNotExist) {
		c.log.Warn("dropping an unreadable piece from the export cache", "file", e.file.path, "error", err)
	}
	c.mu.Lock()
	unused := c.forgetIf(nil, e.piece, func(other *Entry) bool { return other.file == e.file })
	c.mu.Unlock()
	c.remove(unused)
}

// Add keeps the answer to a request, which is in b, and reports whether it could. old is what the answer edits.
// If that is nil, the caller will not write to b, and an answer that finds no room still stays in memory for a while. The caller has the piece's turn.
func (c *Cache) Add(ctx context.Context, req piece.Request, res piece.Result, b *piece.Buffer, old *Entry) bool {
	c.mu.Lock()
	c.evicted.arrived(req.Piece(), req.TS)
	var file *cacheFile
	switch {
	case old == nil:
		c.serial++
		file = newCacheFile(c.prefix, c.serial)
	case old.file.users > 0:
		file = old.file
	default:
		c.mu.Unlock()
		return false
	}
	file.users++
	end := file.bytes
	unused, err := c.reserve(file, int64(len(b.Frames)+len(b.Index)))
	c.mu.Unlock()
	c.remove(unused)

	var e *Entry
	if err == nil {
		e, err = newEntry(req, res, b, old, end)
	}
	if err == nil {
		e.file = file
		if old != nil || !c.hold(file, b) {
			err = file.write(ctx, end, b, c.disk)
		}
	}
	c.mu.Lock()
	added, spare := err == nil && c.limit > 0, int64(0)
	if added {
		unused = c.insert(e)
	} else {
		c.log.Debug("not caching a piece", "error", err)
		c.evicted.note(req.Piece(), req.TS)
		unused = c.letGo(nil, file)
		e, spare = &Entry{piece: req.Piece(), ts: req.TS, holds: res.Holds}, c.mostHeld-c.heldBytes
	}
	if old == nil && req.SortedBy == "" {
		c.hot.keep(e, b, spare)
	}
	c.mu.Unlock()
	c.remove(unused)
	return added
}

// insert adds e, and replaces any other rendering of the same instant. That one must have suited fewer clients, or e would not have been made.
// The caller holds mu, and removes the unused files.
func (c *Cache) insert(e *Entry) (unused []*cacheFile) {
	i, found := findInstant(c.pieces[e.piece], e.ts)
	if found {
		unused = c.forget(nil, c.pieces[e.piece][i])
	}
	c.pieces[e.piece] = slices.Insert(c.pieces[e.piece], i, e)
	c.recent.Add(e, time.Now())
	if c.recent.Len() > c.mostEntries {
		oldest, _, _ := c.recent.GetOldest()
		unused = c.forget(unused, oldest)
	}
	return unused
}

var errNoRoom = errors.New("the cache has no room")

// reserve makes room for a file to grow, if it can. The caller holds mu, and removes the unused files.
func (c *Cache) reserve(file *cacheFile, bytes int64) (unused []*cacheFile, err error) {
	for c.bytes+bytes > c.limit {
		if c.recent.Len() == 0 || file.bytes+bytes > c.limit {
			return unused, errNoRoom
		}
		unused = c.evict(unused)
	}
	c.bytes, file.bytes = c.bytes+bytes, file.bytes+bytes
	return unused, nil
}

// forget drops an entry, and appends its file to unused if it was the last user. The caller holds mu.
func (c *Cache) forget(unused []*cacheFile, e *Entry) []*cacheFile {
	c.recent.Remove(e)
	c.hot.drop(e)
	c.pieces[e.piece] = slices.DeleteFunc(c.pieces[e.piece], func(other *Entry) bool { return other == e })
	if len(c.pieces[e.piece]) == 0 {
		delete(c.pieces, e.piece)
	}
	return c.letGo(unused, e.file)
}

func (c *Cache) letGo(unused []*cacheFile, file *cacheFile) []*cacheFile {
	file.users--
	if file.users > 0 {
		return unused
	}
	c.bytes -= file.bytes
	c.release(file)
	return append(unused, file)
}

func (c *Cache) remove(files []*cacheFile) {
	for _, file := range files {
		if err := os.Remove(file.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			c.log.Warn("cannot remove a piece from the export cache", "error", err)
		}
		if !c.closed.Load() { // until then there are requests to give way to, and an export's end frees gigabytes
			wait.YieldThread()
		}
	}
}

// Size returns the length of the files.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// Clear empties the cache.
func (c *Cache) Clear() { c.Retain(func(Info) bool { return false }) }

// Close empties the cache, and keeps fetches that are still in flight from adding to it.
func (c *Cache) Close() {
	c.closed.Store(true)
	c.mu.Lock()
	c.limit = 0
	c.mu.Unlock()
	c.Clear()
}
