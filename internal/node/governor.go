package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/meta"
)

const repairBytesPerSecond = 64 << 20

// governor paces replica repair.
type governor struct{ repair *rate.Limiter }

func newGovernor() *governor {
	return &governor{repair: rate.NewLimiter(repairBytesPerSecond, 1<<20)}
}

func (g *governor) ObserveRead(time.Duration) {}

func (g *governor) Report() meta.Load { return meta.Load{} }

func (g *governor) Repair(ctx context.Context, bytes int) error {
	return g.repair.WaitN(ctx, min(bytes, g.repair.Burst()))
}
