// Package wait is sleeping that a context can cut short.
package wait

import (
	"context"
	"time"
)

// For returns nil after d, or the reason why the context ended first.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
