package store

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// maxCachedBytes keeps a row and its key well inside one of fastcache's chunks.
	// It would ignore a larger entry, and go on serving the one before.
	maxCachedBytes = 32 << 10
	// maxVoids bounds the intervals that a hit is checked against. One more empties the cache.
	maxVoids    = 256
	cacheStripe = 1024
	stampLen    = 8
)

// rowCache holds the rows that were last written or read, outside the collected heap. Every write
// needs the row that it replaces, and a lookup in the database is slow even
// when it has the block in memory.
//
// It learns of a change after the database has it, and before the writer's buffer forgets it.
type rowCache struct {
	entries *fastcache.Cache // a stamp, then the value
	seed    maphash.Seed
	stripes [cacheStripe]stripe

	invalidateMu  sync.Mutex // held to replace invalidations
	invalidations atomic.Pointer[invalidations]
}

// stripe orders the changes to some keys against the reads that would fill in an older value.
type stripe struct {
	sync.Mutex
	changes atomic.Uint64
}

// invalidations lists the intervals that have changed wholesale, since the cache cannot search by key order.
// An entry's stamp says how many there had been when its value was known to be current.
type invalidations struct {
	forgotten uint64
	intervals []statemachine.Interval
}

func (v *invalidations) stamp() uint64 { return v.forgotten + uint64(len(v.intervals)) }

func (v *invalidations) spare(key string, stamp uint64) bool {
	return stamp >= v.forgotten && !covers(v.intervals[stamp-v.forgotten:], key)
}

// newRowCache leaves an eighth of its memory for fastcache's index. The rest is never less than 32 MiB.
func newRowCache(bytes int64) *rowCache {
	c := &rowCache{entries: fastcache.New(int(max(bytes-bytes/8, 1))), seed: maphash.MakeSeed()}
	c.invalidations.Store(&invalidations{})
	return c
}

func (c *rowCache) stripeOf(key string) *stripe {
	return &c.stripes[maphash.String(c.seed, key)%cacheStripe]
}

// get returns a row, or nil if it is not cached.
func (c *rowCache) get(key string) []byte {
	if entry := c.entries.Get(nil, []byte(key)); entry != nil && c.invalidations.Load().spare(key, binary.LittleEndian.Uint64(entry)) {
		return entry[stampLen:]
	}
	return nil
}

// fill returns what load reads from the database, and keeps it unless the row has changed meanwhile.
func (c *rowCache) fill(key string, load func(key string) []byte) []byte {
	s := c.stripeOf(key)
	changes, stamp := s.changes.Load(), c.invalidations.Load().stamp()
	value := load(key)
	if value != nil {
		s.Lock()
		defer s.Unlock()
		if s.changes.Load() == changes {
			c.put(key, value, stamp)
		}
	}
	return value
}

// set notes a write that the database has. A nil value is a deletion.
func (c *rowCache) set(key string, value []byte) {
	s := c.stripeOf(key)
	s.Lock()
	defer s.Unlock()
	s.changes.Add(1)
	c.put(key, value, c.invalidations.Load().stamp())
}

func (c *rowCache) put(key string, value []byte, stamp uint64) {
	if value == nil || len(key)+len(value) > maxCachedBytes {
		c.entries.Del([]byte(key))
		return
	}
	var scratch [512]byte
	c.entries.Set([]byte(key), append(binary.LittleEndian.AppendUint64(scratch[:0], stamp), value...))
}

// invalidate notes that any row of an interval may have changed in the database.
func (c *rowCache) invalidate(in statemachine.Interval) {
	c.invalidateMu.Lock()
	defer c.invalidateMu.Unlock()
	old := c.invalidations.Load()
	if len(old.intervals) == maxVoids {
		c.invalidations.Store(&invalidations{forgotten: old.stamp() + 1})
	} else {
		c.invalidations.Store(&invalidations{old.forgotten, append(slices.Clip(old.intervals), in)})
	}
}

// release gives the cache's memory to the next one in this process.
func (c *rowCache) release() { c.entries.Reset() }
