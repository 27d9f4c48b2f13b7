package export_test

import (
	"context"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// holdUp is less than the shortest silence after which a client or a node rightly tries again.
	holdUp = 250 * time.Millisecond
	// aftermath is how long after a hold-up they may still be acting on it.
	aftermath = 3 * time.Second
)

// outOfTime matches the failures that the client finds by its clock.
var outOfTime = regexp.MustCompile("(no answer in time|much slower than other nodes)$")

// holdUps notices when the machine does not let this process run. The nodes are in it too, and so seem silent for that long.
type holdUps struct {
	began time.Time
	// These count from began.
	woke, excusedUntil atomic.Int64
}

func watchHoldUps(ctx context.Context) *holdUps {
	h := &holdUps{began: time.Now()}
	go func() {
		for wait.For(ctx, holdUp/10) == nil {
			now := time.Since(h.began)
			if now-time.Duration(h.woke.Load()) > holdUp {
				h.excusedUntil.Store(int64(now + aftermath))
			}
			h.woke.Store(int64(now))
		}
	}()
	return h
}

// recent reports whether a hold-up may explain a second try now. The watcher need not have woken from it yet.
func (h *holdUps) recent() bool {
	now := time.Since(h.began)
	return now-time.Duration(h.woke.Load()) > holdUp || now < time.Duration(h.excusedUntil.Load())
}

func (l *liveTable) noteRetry() {
	if !l.holdUps.recent() {
		l.retried.Add(1)
	}
}

// retries returns how often the nodes tried again, except when a hold-up may have made them give up on each other.
func (l *liveTable) retries() int { return int(l.retried.Load()) }
