package api

import (
	"sync"
	"sync/atomic"
)

// What one request may hold.
const (
	maxTxnOps       = 10_000
	maxTxnBytes     = 16 << 20
	maxControlBytes = 1 << 20 // of any other body
	maxPageBytes    = 4 << 20
	maxHeaderBytes  = 16 << 10 // a URL with a 2 KiB key takes 6 KiB if that is a string, and over 12 KiB if it is 256 timestamps
)

// maxConnections is well above the calls and downloads together, so that some are always idle.
const maxConnections = 16384

// defaultPartnerExports keeps one partner's runaway job from taking all of the cluster's exports.
const defaultPartnerExports = 64

// What a node takes on at once. Beyond that it answers 429.
const (
	maxCalls              = 8192
	maxStreams            = 1024     // each also counts as a call for as long as it is open
	maxBodyBytesInFlight  = 64 << 20 // of short requests, and of rows on their way out
	maxDownloads          = 2048
	maxDownloadsPerExport = 128 // far above what download tools open; it keeps one export from taking all
)

// What one key may take of that, so that a runaway job leaves room for live traffic and for other partners.
const (
	maxDownloadsPerKey = maxDownloads / 2
	maxCallsPerPartner = maxCalls / 8
	// maxPartnerBodyBytes is ample for a partner's calls, and keeps them out of the room for large transactions.
	maxPartnerBodyBytes = 8 << 10
)

// quota counts something up to a limit, and never waits.
type quota struct {
	limit int64
	used  atomic.Int64
}

func (q *quota) take(n int64) bool {
	if q.used.Add(n) > q.limit {
		q.give(n)
		return false
	}
	return true
}

func (q *quota) give(n int64) { q.used.Add(-n) }

// quotas counts something up to the same limit for each export or key.
type quotas[ID comparable] struct {
	limit int

	mu   sync.Mutex
	used map[ID]int
}

func (q *quotas[ID]) take(id ID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[id] >= q.limit {
		return false
	}
	if q.used == nil {
		q.used = map[ID]int{}
	}
	q.used[id]++
	return true
}

func (q *quotas[ID]) give(id ID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[id]--; q.used[id] == 0 {
		delete(q.used, id)
	}
}
