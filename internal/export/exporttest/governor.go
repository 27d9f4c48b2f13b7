package exporttest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
)

// Governor is a [pace.Governor] that makes nothing wait.
type Governor struct {
	// Sends counts the writes that it has allowed.
	Sends atomic.Int64
	// NarrowLink makes those writes small.
	NarrowLink atomic.Bool
}

// Wait implements [pace.Governor].
func (*Governor) Wait(context.Context, governor.Party, time.Duration) error { return nil }

// Send implements [pace.Governor].
func (g *Governor) Send(_ context.Context, _ governor.Party, bytes int64, write func(from, to int64) error) (err error) {
	for from, to := int64(0), int64(0); from < bytes && err == nil; from = to {
		if to = min(from+governor.MaxWrite, bytes); g.NarrowLink.Load() {
			to = min(from+8<<10, bytes)
		}
		g.Sends.Add(1)
		err = write(from, to)
	}
	return err
}

// Limited implements [pace.Governor].
func (*Governor) Limited() bool { return true }
