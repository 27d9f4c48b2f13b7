package pace

import (
	"context"
	"sync/atomic"
	"time"
)

// Work on a piece has no deadline, since a busy node may rightly take any time over it. What tells a busy node from one
// whose disk hangs is that its work keeps coming back to wait: for the governor, for a turn, or for a peer.

// task is one goroutine's work.
type task struct {
	running atomic.Pointer[time.Time] // since when; nil while it waits
}

type taskKey struct{}

// Follow returns a context whose work counts for [Pacer.Stuck], until end is called.
func (p *Pacer) Follow(ctx context.Context) (_ context.Context, end func()) {
	if ctx.Value(taskKey{}) != nil {
		return ctx, func() {}
	}
	t := new(task)
	t.running.Store(new(time.Now()))
	p.tasks.Store(t, nil)
	return context.WithValue(ctx, taskKey{}, t), func() { p.tasks.Delete(t) }
}

// Apart returns a context for other goroutines, whose work does not count as that under ctx.
func Apart(ctx context.Context) context.Context { return context.WithValue(ctx, taskKey{}, nil) }

// Waiting notes that the work under ctx waits for other work, until resume is called.
func Waiting(ctx context.Context) (resume func()) {
	t, followed := ctx.Value(taskKey{}).(*task)
	if !followed {
		return func() {}
	}
	t.running.Store(nil)
	return func() { t.running.Store(new(time.Now())) }
}

// Stuck reports whether some work has gone on for longer than limit without a wait.
func (p *Pacer) Stuck(limit time.Duration) bool {
	for t := range p.tasks.Range {
		if since := t.(*task).running.Load(); since != nil && time.Since(*since) > limit {
			return true
		}
	}
	return false
}
