package txn

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// finished is a commit that every participant has logged, so that its verdict can be forgotten.
type finished struct {
	txn   ranges.TxnID
	since base.Time
}

func (c *Coordinator) finish(id ranges.TxnID) {
	f := finished{id, c.cluster.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finished = append(c.finished, f)
}

// Tidy has the meta group forget the commits that have been finished for a while. Call it now and then.
// A range has to log what it learns of a holder that is older than a forgotten commit, so the while should outlast nearly all attempts.
func (c *Coordinator) Tidy(while time.Duration) {
	now := c.cluster.Now()
	var due []ranges.TxnID
	c.mu.Lock()
	for len(c.finished) > 0 && now.Sub(c.finished[0].since).Abs() >= while {
		due, c.finished = append(due, c.finished[0].txn), c.finished[1:]
	}
	c.mu.Unlock()
	if len(due) > 0 {
		c.cluster.Finish(due)
	}
}

// Sweep returns nil if no range in the spans will ever need the verdict on an attempt that began before a time.
func Sweep(ctx context.Context, cluster Cluster, spans []base.Span, horizon base.Time) error {
	return Broadcast(ctx, cluster, spans, ranges.Command{Sweep: horizon}, nil)
}
