package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// longestDuePause bounds how long it takes to learn that a schedule has been deleted or changed.
const longestDuePause = 10 * time.Second

// whenDue calls ask again, for up to limit, while the cluster says that a schedule has yet to take the snapshot that it wants.
func (c *Client) whenDue(ctx context.Context, limit time.Duration, ask func() error) error {
	for deadline := time.Now().Add(limit); ; {
		err := ask()
		last := err
		if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
			last = unknown.Last
		}
		refusal, ok := errors.AsType[*Error](last)
		if !ok || refusal.DueInSeconds <= 0 || limit <= 0 {
			return err
		}
		pause := min(time.Duration(min(refusal.DueInSeconds, longestDuePause.Seconds())*float64(time.Second)), time.Until(deadline))
		if pause <= 0 {
			return fmt.Errorf("after a wait of %v: %w", limit, err)
		}
		if c.onRetry != nil {
			c.onRetry(refusal, pause)
		}
		if wait.For(ctx, pause) != nil {
			return ended(ctx)
		}
	}
}
