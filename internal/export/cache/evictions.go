package cache

import (
	"hash/maphash"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

const (
	// rememberedEvictions is about as many pieces as a large export node is the home of.
	rememberedEvictions = 1 << 17
	// tooSmallFor is how long a cache counts as too small after it has had to take a rendering a second time.
	tooSmallFor = 10 * time.Second
)

// evictions remembers most of the renderings that were dropped for want of room, to notice when one is made again.
// An eviction by itself is no sign of a small cache, since a single partner never comes back for a piece. The cache's mu guards it.
type evictions struct {
	hashes []uint64 // nil until the first
	missed time.Time
}

var evictionSeed = maphash.MakeSeed()

func hashOf(id piece.ID, ts base.Timestamp) uint64 {
	return maphash.Comparable(evictionSeed, id) ^ maphash.Comparable(evictionSeed, ts)
}

func (v *evictions) note(id piece.ID, ts base.Timestamp) {
	if v.hashes == nil {
		v.hashes = make([]uint64, rememberedEvictions)
	}
	hash := hashOf(id, ts)
	v.hashes[hash%rememberedEvictions] = hash
}

// arrived notes that a rendering has just been made, which shows that the cache is too small if it had been evicted.
func (v *evictions) arrived(id piece.ID, ts base.Timestamp) {
	if hash := hashOf(id, ts); v.hashes != nil && v.hashes[hash%rememberedEvictions] == hash {
		v.missed = time.Now()
	}
}

// evict is [Cache.forget] for the least recently used rendering. The caller holds mu.
func (c *Cache) evict(unused []*cacheFile) []*cacheFile {
	oldest, _, _ := c.recent.GetOldest()
	c.evicted.note(oldest.piece, oldest.ts)
	return c.forget(unused, oldest)
}

// TooSmall reports whether a piece has lately been rendered again because the disk had no room to keep it.
func (c *Cache) TooSmall() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.evicted.missed) < tooSmallFor
}
