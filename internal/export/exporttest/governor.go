package exporttest

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/governor"
)

// Governor is an [export.Governor] that makes nothing wait.
type Governor struct {
	// Sends counts the times that leave was asked to send.
	Sends atomic.Int64
	// NarrowLink has it ask for small writes.
	NarrowLink atomic.Bool
}

// Wait implements [export.Governor].
func (*Governor) Wait(context.Context, governor.Party, time.Duration) error { return nil }

// WaitToSend implements [export.Governor].
func (g *Governor) WaitToSend(context.Context, governor.Party, int64) error {
	g.Sends.Add(1)
	return nil
}

// Share implements [export.Governor].
func (*Governor) Share() float64 { return 1 }

// WriteBytes implements [export.Governor].
func (g *Governor) WriteBytes() int {
	if g.NarrowLink.Load() {
		return 8 << 10
	}
	return math.MaxInt
}

// SlowDisk implements [export.Governor].
func (*Governor) SlowDisk() bool { return false }

// WaitForDisk implements [export.Governor].
func (*Governor) WaitForDisk(context.Context, int64) error { return nil }
