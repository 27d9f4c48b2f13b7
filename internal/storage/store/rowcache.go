package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// maxCachedBytes keeps a row and its key well inside the smallest ring.
	maxCachedBytes = 32 << 10
	// maxVoids bounds the intervals that a hit is checked against. One more empties the cache.
	maxVoids = 256

	leastShards, mostShards = 256, 1 << 16
	leastShardBytes         = 128 << 10
)

// rowCache holds the rows that were last written or read, outside the collected heap. Every write
// needs the row that it replaces, and a lookup in the database is slow even
// when it has the block in memory.
//
// It learns of a change after the database has it, and before the writer's buffer forgets it.
type rowCache struct {
	memory []byte // the system supplies each page when it is first used
	seed   maphash.Seed
	shards []shard

	invalidateMu  sync.Mutex // held to replace invalidations
	invalidations atomic.Pointer[invalidations]
}

// shard has the rows of some keys, and orders their changes against the reads that would fill in an older value.
type shard struct {
	sync.Mutex
	ring    ring // each value is a stamp, as a varint, and then the row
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

// newRowCache takes about so many bytes, but never less than 32 MiB.
func newRowCache(bytes int64) (*rowCache, error) {
	const grain = indexShare * bucketLen
	shards := int(min(max(bytes/maxRingBytes+1, leastShards), mostShards))
	each := int(min(max(bytes/int64(shards), leastShardBytes), maxRingBytes)) / grain * grain
	memory, err := unix.Mmap(-1, 0, shards*each, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for the row cache: %w", shards*each, err)
	}
	c := &rowCache{memory: memory, seed: maphash.MakeSeed(), shards: make([]shard, shards)}
	for i := range c.shards {
		c.shards[i].ring = newRing(memory[i*each:][:each], func(key []byte) uint64 { return maphash.Bytes(c.seed, key) })
	}
	c.invalidations.Store(&invalidations{})
	return c, nil
}

// locate returns a key's hash, and the number of its shard.
func (c *rowCache) locate(key string) (hash uint64, shard int) {
	hash = maphash.String(c.seed, key)
	return hash, int(hash >> 48 * uint64(len(c.shards)) >> 16)
}

// get returns a row, or nil if it is not cached.
func (c *rowCache) get(key string) []byte {
	hash, i := c.locate(key)
	s := &c.shards[i]
	s.Lock()
	defer s.Unlock()
	return bytes.Clone(c.current(s, hash, key))
}

// current returns a row in the cache's own memory, or nil. The caller holds the shard.
func (c *rowCache) current(s *shard, hash uint64, key string) []byte {
	value := s.ring.get(hash, key)
	if stamp, n := binary.Uvarint(value); n > 0 && c.invalidations.Load().spare(key, stamp) {
		return value[n:]
	}
	return nil
}

// fill returns what load reads from the database, and keeps it unless the row has changed meanwhile.
func (c *rowCache) fill(key string, load func(key string) []byte) []byte {
	hash, i := c.locate(key)
	s := &c.shards[i]
	changes, stamp := s.changes.Load(), c.invalidations.Load().stamp()
	value := load(key)
	if value != nil {
		s.Lock()
		defer s.Unlock()
		if s.changes.Load() == changes {
			s.put(hash, key, value, stamp)
		}
	}
	return value
}

// filler returns a function that takes rows which are read from the database after this call.
// It keeps those that have not changed meanwhile, and reports false once that would push others out.
func (c *rowCache) filler() func(key string, value []byte) (room bool) {
	changes, stamp := make([]uint64, len(c.shards)), c.invalidations.Load().stamp()
	for i := range c.shards {
		changes[i] = c.shards[i].changes.Load()
	}
	return func(key string, value []byte) bool {
		hash, i := c.locate(key)
		s := &c.shards[i]
		s.Lock()
		defer s.Unlock()
		if !cacheable(key, value) || s.changes.Load() != changes[i] || c.current(s, hash, key) != nil {
			return true
		}
		room := s.ring.hasRoom(key, binary.MaxVarintLen64+len(value))
		if room {
			s.put(hash, key, value, stamp)
		}
		return room
	}
}

// set notes a write that the database has. A nil value is a deletion.
func (c *rowCache) set(key string, value []byte) {
	hash, i := c.locate(key)
	s := &c.shards[i]
	s.Lock()
	defer s.Unlock()
	s.changes.Add(1)
	s.put(hash, key, value, c.invalidations.Load().stamp())
}

func cacheable(key string, value []byte) bool {
	return value != nil && len(key)+len(value) <= maxCachedBytes
}

func (s *shard) put(hash uint64, key string, value []byte, stamp uint64) {
	if !cacheable(key, value) {
		s.ring.delete(hash, key)
		return
	}
	var scratch [binary.MaxVarintLen64]byte
	head := binary.AppendUvarint(scratch[:0], stamp)
	place := s.ring.put(hash, key, len(head)+len(value))
	copy(place[copy(place, head):], value)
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

// release gives the cache's memory back. The cache must not be used afterwards.
func (c *rowCache) release() error {
	for i := range c.shards {
		s := &c.shards[i]
		s.Lock()
		s.ring = ring{} // so that a late call panics, and cannot touch memory that has a new owner
		s.Unlock()
	}
	return unix.Munmap(c.memory)
}
