package api

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A process that has not run for leastPause was paused. A shorter wait is within clockLag.
	leastPause = clockLag
	// backlogTime is how long after a pause a stream may still be giving frames that came during it.
	backlogTime = 3 * time.Second
)

// pauses notices when this process has not been running. A socket tells only when its last bytes
// came, so it cannot say how long a frame has waited if others, such as pings, have followed it.
type pauses struct {
	watching sync.Once

	mu                 sync.Mutex
	seen, began, ended time.Duration // by [boottime.Now]: when it last ran, and its last pause
}

// watch starts looking for pauses until ctx ends, unless it has already.
func (p *pauses) watch(ctx context.Context) {
	p.watching.Do(func() {
		p.seen = boottime.Now()
		go func() {
			for wait.For(ctx, leastPause/4) == nil {
				p.longestWait(boottime.Now())
			}
		}()
	})
}

// longestWait returns for how long a pause may have held up something that is read now.
func (p *pauses) longestWait(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.seen > leastPause {
		if !p.inBacklog(p.seen) {
			p.began = p.seen
		}
		p.ended = now
	}
	if p.seen = max(p.seen, now); p.inBacklog(now) {
		return now - p.began
	}
	return 0
}

func (p *pauses) inBacklog(at time.Duration) bool { return p.ended != 0 && at-p.ended < backlogTime }
