package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// DiskBytes estimates how much of the store's files one kind of record takes, deleted ones included.
func (s *Store) DiskBytes(space byte) int64 { return s.FileBytes(spaceOf(space)) }

// FileBytes is [Store.DiskBytes] for an interval. It counts the whole of each file of runs that may have one of its keys.
func (s *Store) FileBytes(in statemachine.Interval) int64 {
	return s.estimate(in) + s.runs.BytesWithin(in)
}

// UsedBytes returns the size of all the store's files, with those that are being written or deleted.
func (s *Store) UsedBytes() int64 { return int64(s.db.Metrics().DiskSpaceUsage()) + s.runs.Bytes() }

// mostEstimates bounds how many are remembered.
const mostEstimates = 1 << 14

// estimates has those made since the store's files last changed. Each takes a look at every file, and most are asked for again and again.
type estimates struct {
	mu      sync.Mutex
	version any // Pebble's list of the files, which is only compared
	bytes   map[statemachine.Interval]int64
}

func (e *estimates) get(version any, in statemachine.Interval) (bytes int64, known bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	bytes, known = e.bytes[in]
	return bytes, known && e.version == version
}

func (e *estimates) put(version any, in statemachine.Interval, bytes int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.version != version || len(e.bytes) >= mostEstimates {
		e.version, e.bytes = version, map[statemachine.Interval]int64{}
	}
	e.bytes[in] = bytes
}

// estimate counts the files inside an interval, and the blocks of others that it touches. It is zero if an index cannot be read.
//
// Pebble's own estimate caches sums in its tree of files without its lock, and so races with its choice of compactions.
func (s *Store) estimate(in statemachine.Interval) (bytes int64) {
	version := s.db.DebugCurrentVersion()
	if bytes, known := s.estimates.get(version, in); known {
		return bytes
	}
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter([]byte(in.Start), []byte(in.End)), pebble.WithApproximateSpanBytes())
	if err != nil {
		return 0 // Pebble reports a bad block itself
	}
	for _, files := range levels {
		for i := range files {
			bytes += int64(files[i].ApproximateSpanBytes)
		}
	}
	s.estimates.put(version, in, bytes)
	return bytes
}
