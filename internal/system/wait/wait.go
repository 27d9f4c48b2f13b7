// Package wait is sleeping and waking: until a context ends, or more precisely than Go's timers can.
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

// Signal wakes whoever waits on a channel with room for one, now or when they next look. It never blocks.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
