package export_test

import (
	"context"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// holdUp is less than the shortest silence after which a client or a node rightly tries again.
const holdUp = 250 * time.Millisecond

// outOfTime matches the failures that the client finds by its clock.
var outOfTime = regexp.MustCompile("(no answer in time|much slower than other nodes)$")

// holdUps notices when the machine does not let this process run. The nodes are in it too, and so seem silent for that long.
type holdUps struct {
	began time.Time
	woke  atomic.Int64 // since began; it stays at the start of the first hold-up
}

func watchHoldUps(ctx context.Context) *holdUps {
	h := &holdUps{began: time.Now()}
	go func() {
		for wait.For(ctx, holdUp/10) == nil {
			now := time.Since(h.began)
			if now-time.Duration(h.woke.Load()) > holdUp {
				return
			}
			h.woke.Store(int64(now))
		}
	}()
	return h
}

func (h *holdUps) any() bool { return time.Since(h.began)-time.Duration(h.woke.Load()) > holdUp }

// retries returns how often the nodes tried again, unless a hold-up may have made them give up on each other.
func (l *liveTable) retries() int {
	if l.holdUps.any() {
		l.t.Log("the process was held up, so the nodes' second tries are not counted")
		return 0
	}
	return l.counted("retries")
}
