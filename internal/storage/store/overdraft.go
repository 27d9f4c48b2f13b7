package store

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// OverdraftPause is how long a verdict of [Store.Overdrawn] stands.
	OverdraftPause = 50 * time.Millisecond
	// longestOverdraft bounds the wait for a compaction that cannot finish, as on a full disk.
	longestOverdraft = 10 * time.Second
	// Over its limit, history is measured again each time that it has grown by this part of the limit.
	overdraftStep = 100
)

// overdraft notices when new history would reach the files before released history has left them.
type overdraft struct {
	kept    atomic.Int64 // bytes of history that buffers have taken since the store was opened
	checkAt atomic.Int64 // while kept is below this, there is room

	mu     sync.Mutex
	began  time.Time // zero unless it was overdrawn at the last look
	looked time.Time // when it was last found overdrawn
}

// Overdrawn reports whether history has reached [Config.HistoryBytes], and enough of it is about to be given back.
// Writes that can wait should: a replica that catches up replays minutes of releases and writes within a second.
func (s *Store) Overdrawn() bool {
	o, limit := &s.overdraft, s.cfg.HistoryBytes
	kept := o.kept.Load()
	if limit == 0 || kept < o.checkAt.Load() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.looked) < OverdraftPause {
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
	if !o.began.IsZero() && time.Since(o.began) < longestOverdraft {
		o.looked = time.Now()
		return true
	}
	o.checkAt.Store(kept + max(room, limit/overdraftStep))
	return false
}
