package snapshot

import (
	"sync/atomic"
	"time"
)

// After latelyTime without a snapshot for a repair, a node forgets how many it has sent.
const latelyTime = time.Minute

// Load counts the snapshots that a node sends for repairs. Its times are on any one clock. It is safe for concurrent use.
type Load struct {
	open, lately atomic.Int32
	lastAt       atomic.Int64
}

// Begin counts a snapshot, until the result is called.
func (l *Load) Begin(now time.Duration) (end func()) {
	l.open.Add(1)
	l.lately.Add(1)
	l.lastAt.Store(int64(now))
	return func() { l.open.Add(-1) }
}

// Rank orders the nodes that could send a snapshot: by those that they are sending or about to, and then by those that they have sent lately.
func (l *Load) Rank(now time.Duration) uint64 {
	if now-time.Duration(l.lastAt.Load()) > latelyTime {
		l.lately.Store(0)
	}
	return uint64(l.open.Load())<<32 | uint64(l.lately.Load())
}
