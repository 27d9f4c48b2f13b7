// Package wait is sleeping: until a context ends, or more precisely than Go's timers can.
package wait

import (
	"context"
	"time"
)

// For waits for d, or less if the context ends. It returns why the context has ended, or nil if it has not.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}
