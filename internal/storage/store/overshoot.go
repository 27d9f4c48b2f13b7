package store

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// OvershootPause is how long a verdict of [Store.Overshoots] stands.
	OvershootPause = 50 * time.Millisecond
	// longestOvershoot bounds the wait for a compaction that cannot finish, as on a full disk.
	longestOvershoot = 10 * time.Second
	// Over its limit, history is measured again each time that it has grown by this part of the limit.
	overshootStep = 100
)

// overshoot notices when new history would reach the files before released history has left them.
type overshoot struct {
	kept    atomic.Int64 // bytes of history that buffers have taken since the store was opened
	checkAt atomic.Int64 // while kept is below this, there is room

	mu     sync.Mutex
	began  time.Time // zero unless it was over the limit at the last look
	looked time.Time // when it was last found over the limit
}

// Overshoots reports whether history has reached [Config.HistoryBytes], and enough of it is about to be given back.
// Writes that can wait should: a replica that catches up replays minutes of releases and writes within a second.
func (s *Store) Overshoots() bool {
	o, limit := &s.overshoot, s.cfg.HistoryBytes
	kept := o.kept.Load()
	if limit == 0 || kept < o.checkAt.Load() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.looked) < OvershootPause {
		return true
	}
	unflushed := s.UnflushedHistoryBytes() // first, so that a flush in between is counted twice and not missed
	files := s.HistoryFileBytes()
	room := limit - files - unflushed
	if room > 0 || s.DeletedHistoryBytes() <= files/tightRewriteRatio {
		o.began = time.Time{}
	} else if o.began.IsZero() {
		o.began = time.Now()
	}
	if !o.began.IsZero() && time.Since(o.began) < longestOvershoot {
		o.looked = time.Now()
		return true
	}
	o.checkAt.Store(kept + max(room, limit/overshootStep))
	return false
}
