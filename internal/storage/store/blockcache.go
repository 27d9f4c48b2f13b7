package store

import (
	"context"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/system/threads"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	fitEvery = time.Second
	// Indexes and filters come to much less than one part in blockShare of the store's files.
	blockShare = 16
	// The cache has four shards for each processor, and a whole filter must fit in one.
	leastBytesPerProcessor = 8 << 20
	// Below shardedBytesPerProcessor it has only four shards in all, which a small cache needs for that.
	shardedBytesPerProcessor = 16 << 20
	// The cache makes up for so many memtables that views keep.
	mostKeptMemTables = 32
)

// blockCacheBytes returns Pebble's part of the store's memory. Memtables count against it. There are two of them, or three while they
// fill fast. If those left no room for blocks, each read would load a filter and an index from every sublevel.
func blockCacheBytes(memory, memTable int64) int64 {
	return max(2*memTable+memory/8, 3*memTable+memory/16)
}

// newBlockCache returns a cache that is larger than its part of the memory, by what [Store.fitBlockCache] keeps reserved.
func newBlockCache(o *pebble.Options) *pebble.Cache {
	size := o.CacheSize + mostKeptMemTables*int64(o.MemTableSize)
	if procs := int64(runtime.GOMAXPROCS(0)); procs > 1 && o.CacheSize < procs*shardedBytesPerProcessor {
		size = min(size, procs*shardedBytesPerProcessor-1)
	}
	return pebble.NewCache(size)
}

// fitBlockCache keeps Pebble's cache to what indexes and filters need, however much memory there is.
// Without cgo each cached block is three objects for the collector to mark, and requests wait while it does.
// Rows that are wanted again come from the row cache anyway.
//
// Pebble also takes from the cache every old memtable that a view keeps. A few Raft snapshots would leave it nothing, and every lookup
// would then wait to read whole filters again. So those are given back. See journal/bugs/views-empty-the-block-cache.md.
func (s *Store) fitBlockCache(ctx context.Context, cache *pebble.Cache) {
	least := int64(threads.Cores()) * leastBytesPerProcessor
	for ctx.Err() == nil {
		m := s.db.Metrics()
		blocks := max(m.Total().TablesSize/blockShare, least)
		// Memtables count against the cache, and the next may come at any time.
		held := m.MemTable.Size + m.MemTable.ZombieSize
		memTable := s.options.MemTableSize
		memTables := int64(held + min(held, memTable))
		counted := min(max(m.MemTable.Size, calmMemTables*memTable), (calmMemTables+1)*memTable, held)
		room := min(blocks+memTables, s.options.CacheSize+int64(held-counted))
		release := cache.Reserve(int(max(cache.MaxSize()-room, 0)))
		_ = wait.For(ctx, fitEvery)
		release()
	}
}
