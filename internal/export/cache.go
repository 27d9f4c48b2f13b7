package export

import (
	"cmp"
	"context"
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
	pace   paceFunc
	hot    *hotSet

	mu     sync.Mutex
	pieces map[pieceID][]*entry // by instant
	recent *simplelru.LRU[*entry, time.Time]
	turns  map[pieceID]*fillers
	limit  int64
	bytes  int64 // of all files, and of what is being written to them
	serial uint64
}

// entry is a piece's rendering at one instant. It never changes.
type entry struct {
	piece    pieceID
	ts       base.Timestamp
	plainLen int64
	file     *cacheFile
	layout   []stretch // of the file: joined, they are the frames
}

// fillers are those who want to render one piece.
type fillers struct {
	turn  chan struct{}
	count int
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
		prefix: prefix, log: log, hot: hot, limit: limit,
		pieces: map[pieceID][]*entry{}, recent: recent, turns: map[pieceID]*fillers{},
	}, nil
}

// nearest returns the piece's rendering at ts, or else the last one before, or else the first one after.
// It returns nil if there is none.
func (c *cache) nearest(piece pieceID, ts base.Timestamp) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	entries := c.pieces[piece]
	if len(entries) == 0 {
		return nil
	}
	i, found := search(entries, ts)
	if !found {
		i = max(i-1, 0)
	}
	c.recent.Add(entries[i], time.Now())
	return entries[i]
}

// exact returns the piece's rendering at ts, or nil.
func (c *cache) exact(piece pieceID, ts base.Timestamp) *entry {
	if e := c.nearest(piece, ts); e != nil && e.ts == ts {
		return e
	}
	return nil
}

func search(entries []*entry, ts base.Timestamp) (int, bool) {
	return slices.BinarySearchFunc(entries, ts, func(e *entry, ts base.Timestamp) int { return cmp.Compare(e.ts, ts) })
}

// awaitTurn lets one caller at a time render a piece, at whatever instant, so that each can use
// what the last one left. They go in the order in which they came.
func (c *cache) awaitTurn(ctx context.Context, piece pieceID) (done func(), err error) {
	c.mu.Lock()
	f := c.turns[piece]
	if f == nil {
		f = &fillers{turn: make(chan struct{}, 1)}
		c.turns[piece] = f
	}
	f.count++
	c.mu.Unlock()
	leave := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if f.count--; f.count == 0 {
			delete(c.turns, piece)
		}
	}
	select {
	case f.turn <- struct{}{}:
		return func() { <-f.turn; leave() }, nil
	case <-ctx.Done():
		leave()
		return nil, context.Cause(ctx)
	}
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
	if b.frames, err = e.file.read(ctx, b.frames[:0], e.layout, c.pace); err == nil {
		err = b.frames.check(e.plainLen)
	}
	if err == nil {
		return true
	}
	if b.frames = b.frames[:0]; ctx.Err() != nil {
		return false
	}
	if !errors.Is(err, os.ErrNotExist) {
		c.log.Warn("dropping an unreadable piece from the export cache", "file", e.file.path, "error", err)
	}
	c.retain(func(other *entry, _ standing) bool { return other.file != e.file })
	return false
}

// add keeps the rendering in b if there is room. The caller has the piece's turn, and will not write to b.
// If the rendering is mostly parts of old, only the others are written.
func (c *cache) add(ctx context.Context, e entry, b *buffer, old *entry, parts []part) {
	var fresh int64
	for _, p := range parts {
		if !p.reused {
			fresh += p.len()
		}
	}
	whole := int64(len(b.frames))

	c.mu.Lock()
	if old != nil && c.recent.Contains(old) && 2*fresh < whole && old.file.bytes+fresh <= maxFileGrowth*whole {
		e.file = old.file
	} else {
		c.serial++
		e.file, fresh, parts = newCacheFile(c.prefix, c.serial), whole, []part{{stretch: stretch{0, whole}}}
	}
	e.file.users++
	end := e.file.bytes
	unused, err := c.reserve(e.file, fresh)
	c.mu.Unlock()
	c.remove(unused)

	if err == nil {
		e.layout, err = e.file.extend(ctx, end, b.frames, parts, old, c.pace)
	}
	c.mu.Lock()
	if i, found := search(c.pieces[e.piece], e.ts); err == nil && c.limit > 0 && !found {
		c.pieces[e.piece], unused = slices.Insert(c.pieces[e.piece], i, &e), nil
		c.recent.Add(&e, time.Now())
		c.hot.keep(&e, b)
	} else {
		c.log.Debug("not caching a piece", "error", err)
		unused = c.letGo(nil, e.file)
	}
	c.mu.Unlock()
	c.remove(unused)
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

// standing is what there is to know about an entry, in deciding whether to keep it.
type standing struct {
	newest bool // of its piece
	used   time.Time
}

// retain drops every rendering for which keep is false.
func (c *cache) retain(keep func(*entry, standing) bool) {
	var unused []*cacheFile
	c.mu.Lock()
	for _, e := range c.recent.Keys() {
		used, _ := c.recent.Peek(e)
		if siblings := c.pieces[e.piece]; !keep(e, standing{e == siblings[len(siblings)-1], used}) {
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
