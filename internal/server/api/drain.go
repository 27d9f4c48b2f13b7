package api

import (
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"
)

// Clients that send refused bodies again at once would have the node discard gigabytes a second, and leave it no time for commits.
// So all drains share a pace, a step at a time. It delays no refusal by more than mostDrainDelay.
const (
	drainStep      = 1 << 20
	mostDrainDelay = 5 * time.Second
)

var drainPace = rate.NewLimiter(256<<20, maxTxnBytes)

// drain reads and discards a refused body, up to a limit, because many clients read no answer until they have sent the whole request.
func drain(c *call) {
	const most = 4 * maxTxnBytes
	if c.r.ContentLength <= most {
		discard(c.ctx(), c.r.Body, most, drainPace)
	}
}

func discard(ctx context.Context, body io.Reader, most int, pace *rate.Limiter) {
	ctx, cancel := context.WithTimeout(ctx, mostDrainDelay)
	defer cancel()
	for range most / drainStep {
		if _, err := io.CopyN(io.Discard, body, drainStep); err != nil {
			return
		}
		if pace.WaitN(ctx, drainStep) != nil {
			<-ctx.Done() // its turn would come too late
		}
	}
}
