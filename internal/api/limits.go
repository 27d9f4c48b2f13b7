package api

import (
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/meta"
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
	maxBodyBytesInFlight  = 64 << 20 // of short requests, and of rows on their way out
	maxDownloads          = 2048
	maxDownloadsPerExport = 128 // far above what download tools open; it keeps one export from taking all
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

// quotas counts each export's downloads.
type quotas struct {
	mu   sync.Mutex
	used map[meta.ExportID]int
}

func (q *quotas) take(id meta.ExportID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[id] >= maxDownloadsPerExport {
		return false
	}
	if q.used == nil {
		q.used = map[meta.ExportID]int{}
	}
	q.used[id]++
	return true
}

func (q *quotas) give(id meta.ExportID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[id]--; q.used[id] == 0 {
		delete(q.used, id)
	}
}
