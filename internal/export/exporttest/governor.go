package exporttest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Governor is a [pace.Governor] that makes nothing wait, unless it is shut.
type Governor struct {
	// Sends counts the writes that it has allowed.
	Sends atomic.Int64
	// Consumer is that of the last of those.
	Consumer atomic.Pointer[governor.Consumer]
	// NarrowLink makes those writes small.
	NarrowLink atomic.Bool
	// OwnCores says that the live traffic runs on others.
	OwnCores atomic.Bool
	// Shut makes all work but sending wait, and Waiting counts the goroutines that do.
	Shut    atomic.Bool
	Waiting atomic.Int64
	// Charged is the cost of the work that it has allowed, as a [time.Duration].
	Charged atomic.Int64
}

// Wait implements [pace.Governor].
func (g *Governor) Wait(ctx context.Context, _ governor.Consumer, cost time.Duration) (err error) {
	g.Charged.Add(int64(cost))
	if g.Shut.Load() {
		g.Waiting.Add(1)
		defer g.Waiting.Add(-1)
	}
	for g.Shut.Load() && err == nil {
		err = wait.For(ctx, time.Millisecond)
	}
	return err
}

// Store implements [pace.Governor].
func (g *Governor) Store(ctx context.Context, consumer governor.Consumer, cost time.Duration) error {
	return g.Wait(ctx, consumer, cost)
}

// Send implements [pace.Governor].
func (g *Governor) Send(_ context.Context, consumer governor.Consumer, bytes int64, write func(from, to int64) error) (err error) {
	g.Consumer.Store(&consumer)
	for from, to := int64(0), int64(0); from < bytes && err == nil; from = to {
		to = min(from+governor.MaxWrite, bytes)
		if g.NarrowLink.Load() {
			to = min(from+8<<10, bytes)
		}
		g.Sends.Add(1)
		err = write(from, to)
	}
	return err
}

// Limited implements [pace.Governor].
func (*Governor) Limited() bool { return true }

// SharesCores implements [pace.Governor].
func (g *Governor) SharesCores() bool { return !g.OwnCores.Load() }
