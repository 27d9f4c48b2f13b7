// Package wait has ways to sleep and to wake: until a context ends, more precisely than Go's timers can, and in a line for a slot.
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

// Outlasting returns a context that ends d after ctx, for a call whose answer is needed to clean up after an interrupt.
func Outlasting(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	patient, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(d, func() { cancel(context.Cause(ctx)) }) })
	return patient, func() { stop(); cancel(nil) }
}

// Signal puts a token in a channel with room for one, unless it has one already. So a
// goroutine that waits on the channel wakes now, or when it next waits. Signal never blocks.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
