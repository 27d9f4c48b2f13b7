package export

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
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/wait"
)

// cache keeps renderings on disk, and drops the least recently used.
// Its index lives only in memory, so nothing is ever synced.
type cache struct {
	prefix string
	log    *slog.Logger
	disk   *disk
	hot    *hotSet
	turns  turns

	mu     sync.Mutex
	pieces map[pieceID][]*entry // by instant
	recent *simplelru.LRU[*entry, time.Time]
	limit  int64
	bytes  int64 // of all files, and of what is being written to them
	serial uint64
}

// newCache returns a cache whose files' paths begin with prefix.
func newCache(prefix string, limit int64, log *slog.Logger) (*cache, error) {
	recent, err := simplelru.NewLRU[*entry, time.Time](math.MaxInt, nil)
	if err != nil {
		return nil, err
	}
	hot, err := newHotSet()
	if err != nil {
		return nil, err
	}
	return &cache{
		// Frames are bound to their file's name, so no other run or node may use the same.
		prefix: prefix + rand.Text()[:13] + "-", log: log, hot: hot, limit: limit,
		pieces: map[pieceID][]*entry{}, recent: recent,
	}, nil
}

// exact returns the rendering that a request asks for, or nil.
func (c *cache) exact(req request) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nearest(req, func(e *entry) bool { return e.ts == req.TS && e.holds.suit(req.Entitled) })
}

// offer returns the best rendering to build a request's on, and an offer of it, or nil.
// The offer's index is from spareIndexes.
func (c *cache) offer(ctx context.Context, req request) (*entry, offer) {
	var room int64
	c.mu.Lock()
	old := c.nearest(req, func(e *entry) bool { return req.Entitled.covers(min(e.holds.Oldest, req.TS)) })
	patched := old != nil
	if patched {
		room = old.room(req.Want.Size.Bytes)
	} else {
		old = c.nearest(req, func(e *entry) bool { return !e.holds.Shape.Patched() })
	}
	useless := old == nil || old.spent() || patched && room <= 0
	c.mu.Unlock()
	if useless {
		return nil, offer{}
	}
	index, err := old.file.read(ctx, spareIndexes.grow(nil, old.index.Total), old.indexLayout, c.disk)
	if err != nil {
		c.dropUnreadable(ctx, old, err)
		return nil, offer{}
	}
	return old, offer{TS: old.ts, Tally: old.tally, Room: room, Index: old.index, index: index, digest: old.holds.Digest}
}

// nearest returns, of the piece's renderings that fit, the last at or before the request's instant,
// or else the first after it, or nil. The caller holds mu.
func (c *cache) nearest(req request, fits func(*entry) bool) (best *entry) {
	for _, e := range c.pieces[req.piece()] {
		if (best == nil || e.ts <= req.TS) && fits(e) {
			best = e
		}
	}
	if best != nil {
		c.recent.Add(best, time.Now())
	}
	return best
}

func findInstant(entries []*entry, ts base.Timestamp) (int, bool) {
	return slices.BinarySearchFunc(entries, ts, func(e *entry, ts base.Timestamp) int { return cmp.Compare(e.ts, ts) })
}

// share is read for a caller that will not write to b.
func (c *cache) share(ctx context.Context, e *entry, b *buffer) bool {
	if c.hot.lend(e, b) {
		return true
	}
	if !c.read(ctx, e, b) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent.Contains(e) {
		c.hot.keep(e, b)
	}
	return true
}

// read puts a rendering into b, and reports whether it was there and sound. If not, it is forgotten.
func (c *cache) read(ctx context.Context, e *entry, b *buffer) bool {
	var err error
	if b.frames, err = e.file.readFrames(ctx, spareFrames.grow(b.frames[:0], e.layout.Len()), e.layout, c.disk); err == nil {
		err = b.frames.check(e.holds.Shape.Total)
	}
	if err != nil {
		b.frames = b.frames[:0]
		c.dropUnreadable(ctx, e, err)
		return false
	}
	e.checked.Store(new(time.Now()))
	return true
}

// dropUnreadable forgets all that is in e's file, unless the reader merely gave up.
func (c *cache) dropUnreadable(ctx context.Context, e *entry, err error) {
	if ctx.Err() != nil {
		return
	}
	if !errors.Is(err, os.ErrNotExist) {
		c.log.Warn("dropping an unreadable piece from the export cache", "file", e.file.path, "error", err)
	}
	c.retain(func(other *entry, _ standing) bool { return other.file != e.file })
}

// add keeps the answer to a request, which is in b, and reports whether it could. old is what the answer edits.
// If that is nil, the caller will not write to b. The caller has the piece's turn.
func (c *cache) add(ctx context.Context, req request, res result, b *buffer, old *entry) bool {
	c.mu.Lock()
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
	unused, err := c.reserve(file, int64(len(b.frames)+len(b.index)))
	c.mu.Unlock()
	c.remove(unused)

	var e *entry
	if err == nil {
		e, err = newEntry(req, res, b, old, end)
	}
	if err == nil {
		e.file, err = file, file.write(ctx, end, b, c.disk)
	}
	c.mu.Lock()
	added := err == nil && c.limit > 0
	if !added {
		c.log.Debug("not caching a piece", "error", err)
		unused = c.letGo(nil, file)
	} else if unused = c.insert(e); old == nil {
		c.hot.keep(e, b)
	}
	c.mu.Unlock()
	c.remove(unused)
	return added
}

// insert replaces any other rendering of e's instant, which suited fewer clients or e would not have been made.
// The caller holds mu, and removes the unused files.
func (c *cache) insert(e *entry) (unused []*cacheFile) {
	i, found := findInstant(c.pieces[e.piece], e.ts)
	if found {
		unused = c.forget(nil, c.pieces[e.piece][i])
	}
	c.pieces[e.piece] = slices.Insert(c.pieces[e.piece], i, e)
	c.recent.Add(e, time.Now())
	return unused
}

var errNoRoom = errors.New("the cache has no room")

// reserve makes room for a file to grow, if it can. The caller holds mu, and removes the unused files.
func (c *cache) reserve(file *cacheFile, bytes int64) (unused []*cacheFile, err error) {
	for c.bytes+bytes > c.limit {
		oldest, _, ok := c.recent.GetOldest()
		if !ok || file.bytes+bytes > c.limit {
			return unused, errNoRoom
		}
		unused = c.forget(unused, oldest)
	}
	c.bytes, file.bytes = c.bytes+bytes, file.bytes+bytes
	return unused, nil
}

func (c *cache) setLimit(bytes int64) {
	c.mu.Lock()
	c.limit = bytes
	unused, _ := c.reserve(new(cacheFile), 0) // what is being written cannot go yet
	c.mu.Unlock()
	c.remove(unused)
}

// standing is what there is to know about an entry, in deciding whether to keep it.
type standing struct {
	until base.Timestamp // from here on another is better to build on; forever if there is none
	used  time.Time
}

const forever = base.Timestamp(math.MaxUint64)

// standingOf is called with mu held.
func (c *cache) standingOf(e *entry) standing {
	used, _ := c.recent.Peek(e)
	for _, other := range c.pieces[e.piece] {
		if other.ts > e.ts && (e.holds.Shape.Patched() || !other.holds.Shape.Patched()) {
			return standing{other.ts, used}
		}
	}
	return standing{forever, used}
}

// retain drops every rendering for which keep is false.
func (c *cache) retain(keep func(*entry, standing) bool) {
	var unused []*cacheFile
	c.mu.Lock()
	for _, e := range c.recent.Keys() {
		if !keep(e, c.standingOf(e)) {
			unused = c.forget(unused, e)
		}
	}
	c.mu.Unlock()
	c.remove(unused)
}

// forget drops an entry, and appends its file to unused if it was the last user. The caller holds mu.
func (c *cache) forget(unused []*cacheFile, e *entry) []*cacheFile {
	c.recent.Remove(e)
	c.hot.drop(e)
	c.pieces[e.piece] = slices.DeleteFunc(c.pieces[e.piece], func(other *entry) bool { return other == e })
	if len(c.pieces[e.piece]) == 0 {
		delete(c.pieces, e.piece)
	}
	return c.letGo(unused, e.file)
}

func (c *cache) letGo(unused []*cacheFile, file *cacheFile) []*cacheFile {
	if file.users--; file.users > 0 {
		return unused
	}
	c.bytes -= file.bytes
	return append(unused, file)
}

func (c *cache) remove(files []*cacheFile) {
	for _, file := range files {
		if err := os.Remove(file.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			c.log.Warn("cannot remove a piece from the export cache", "error", err)
		}
		wait.YieldThread() // an export's end frees gigabytes
	}
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *cache) clear() { c.retain(func(*entry, standing) bool { return false }) }

// close empties the cache, and keeps fetches that are still in flight from adding to it.
func (c *cache) close() {
	c.mu.Lock()
	c.limit = 0
	c.mu.Unlock()
	c.clear()
}
