package governor

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// repairRate is how many bytes a second a node may send for repairs, and as many that it may take in, whatever the pace.
	// Eight senders then rebuild 234 GB in ten minutes. Only a queue at the link lowers it, to leastRepairRate at most.
	repairRate, leastRepairRate = 50e6, 5e6
	repairBurst                 = 512 << 10
)

// Balancing is the consumer of the replicas that move though their ranges lack none. It has the share of one partner.
const Balancing Consumer = "balancing"

// Repair blocks until some bytes may be sent or taken in for a range that lacks a replica: once either the rate for repairs or the pace allows it.
func (g *Governor) Repair(ctx context.Context, sending bool, bytes int, cost time.Duration) error {
	limiter := g.repairIn
	if sending {
		limiter = g.repairOut
	}
	return g.atLeast(ctx, limiter, bytes, cost)
}

// StandIn is the consumer of the rows that a voter scans and sends in place of an observer. Every partner waits for those,
// so they may go as fast as a repair. They give way as that does, and also while writes are refused. They take nothing from the rate for repairs.
const StandIn Consumer = "stand-in"

// standInCost is what scanning and sending a byte costs, so the full rate takes a quarter of a core.
const standInCost = 5 * time.Nanosecond

// atLeast blocks until either a limiter or the pace allows some work.
func (g *Governor) atLeast(ctx context.Context, limiter *rate.Limiter, bytes int, cost time.Duration) error {
	for ; bytes > repairBurst; bytes -= repairBurst {
		limiter.ReserveN(time.Now(), repairBurst)
	}
	turn := limiter.ReserveN(time.Now(), bytes)
	if turn.Delay() > 0 {
		patience, cancel := context.WithTimeout(ctx, turn.Delay())
		defer cancel()
		if g.queue.wait(patience, Everyone, cost) == nil {
			turn.Cancel()
			return nil
		}
	}
	g.queue.note(cost)
	return ctx.Err()
}

// note counts work that has not waited for the pace.
func (q *queue) note(cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used += cost
}

// repairLimit steers the rate for repairs.
type repairLimit struct {
	rate   float64
	queued int // periods in a row
}

func (l *repairLimit) note(harm bool) rate.Limit {
	l.queued++
	if !harm {
		l.queued, l.rate = 0, min(l.rate*(1+(quickGrowth-1)*period.Seconds()), repairRate)
	} else if l.queued%drainPeriods == 0 {
		l.rate = max(backOff*l.rate, leastRepairRate)
	}
	return rate.Limit(l.rate)
}
