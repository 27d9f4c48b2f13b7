package cache

import (
	"math"
	"runtime"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// walkStep is how many renderings are looked at under one hold of the lock: well under a millisecond's work.
const walkStep = 64

// Info describes a rendering to the function that decides whether [Cache.Retain] keeps it.
type Info struct {
	Piece piece.ID
	TS    base.Timestamp
	Until base.Timestamp // for instants from this one on, another rendering is better to build on; [Forever] if there is none
	Used  time.Time
}

// Forever is later than every instant.
const Forever = base.Timestamp(math.MaxUint64)

// infoOf describes an entry. The caller holds mu.
func (c *Cache) infoOf(e *Entry) Info {
	used, _ := c.recent.Peek(e)
	entries := c.pieces[e.piece]
	i, _ := findInstant(entries, e.ts)
	for _, later := range entries[i+1:] {
		if e.holds.Shape.Patched() || !later.holds.Shape.Patched() {
			return Info{e.piece, e.ts, later.ts, used}
		}
	}
	return Info{e.piece, e.ts, Forever, used}
}

// Retain drops every rendering for which keep is false. It may miss those that are added meanwhile.
func (c *Cache) Retain(keep func(Info) bool) {
	c.dropIf(func(e *Entry) bool { return !keep(c.infoOf(e)) })
	c.hot.retainUnwritten(keep)
}

// SetLimit drops the least recently used renderings until the files fit in so many bytes. What is being written cannot go yet.
func (c *Cache) SetLimit(bytes int64) {
	for dropped := walkStep; dropped == walkStep; runtime.Gosched() {
		var unused []*cacheFile
		c.mu.Lock()
		// The limit is lowered in step with the files' size. Otherwise the next rendering to be added would drop all the excess at once.
		for dropped = 0; dropped < walkStep && c.bytes > bytes && c.recent.Len() > 0; dropped++ {
			unused = c.evict(unused)
		}
		c.limit = bytes
		if dropped == walkStep {
			c.limit = max(bytes, c.bytes)
		}
		c.mu.Unlock()
		c.remove(unused)
	}
}

// Cool makes the next use of each rendering read it from the disk and check it, as it would after a long time.
func (c *Cache) Cool() {
	c.dropIf(func(e *Entry) bool {
		e.checked.Store(new(time.Time))
		c.hot.drop(e)
		return false
	})
}

// dropIf walks over the cache, and lets others use it between its steps. It calls drop with mu held.
func (c *Cache) dropIf(drop func(*Entry) bool) {
	var unused []*cacheFile
	walked := 0
	c.mu.Lock()
	for id, entries := range c.pieces { // a map may be changed between two turns of a loop over it
		walked += len(entries)
		unused = c.forgetIf(unused, id, drop)
		if walked >= walkStep {
			c.mu.Unlock()
			c.remove(unused)
			runtime.Gosched() // or this goroutine would take the lock again before one that waits for it
			unused, walked = unused[:0], 0
			c.mu.Lock()
		}
	}
	c.mu.Unlock()
	c.remove(unused)
}

// forgetIf calls [Cache.forget] for each of a piece's renderings for which drop is true.
func (c *Cache) forgetIf(unused []*cacheFile, id piece.ID, drop func(*Entry) bool) []*cacheFile {
	for i := 0; i < len(c.pieces[id]); {
		if e := c.pieces[id][i]; drop(e) {
			unused = c.forget(unused, e)
		} else {
			i++
		}
	}
	return unused
}
