package follow

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	reportEvery = 5 * time.Second
	// quietReports is how many reports are left out while the follower keeps up.
	quietReports = 11
)

// Progress counts what a follower has done. Its zero value is ready.
type Progress struct {
	tablesToCopy, copiedRows, copiedBytes atomic.Int64
	appliedRows, failures, heldBytes      atomic.Int64
	whole                                 atomic.Pointer[wholeAt]
}

// wholeAt is the last whole position, with its time by this machine's clock.
type wholeAt struct {
	lsn  client.LSN
	time time.Time
}

// reached takes the present by PostgreSQL's clock, so that the lag does not depend on how the two clocks are set.
func (p *Progress) reached(at client.LogPosition, now time.Time) {
	p.whole.Store(&wholeAt{at.LSN, time.Now().Add(min(at.Time.Sub(now), 0))})
}

// Register adds the follower's metrics to a registry.
func (p *Progress) Register(registry prometheus.Registerer) {
	value := func(n *atomic.Int64) func() float64 { return func() float64 { return float64(n.Load()) } }
	counter := func(name, help string, n *atomic.Int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_follow_" + name, Help: help}, value(n))
	}
	gauge := func(name, help string, read func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_follow_" + name, Help: help}, read)
	}
	began := time.Now()
	registry.MustRegister(
		counter("copied_rows_total", "Rows that copies of tables have stored.", &p.copiedRows),
		counter("applied_rows_total", "Changes to rows that have been applied from the stream.", &p.appliedRows),
		counter("failures_total", "Failures after which the follower has tried again.", &p.failures),
		gauge("tables_to_copy", "Tables whose copies are not yet done.", value(&p.tablesToCopy)),
		gauge("slot_held_bytes", "How much of its log PostgreSQL keeps for the slot.", value(&p.heldBytes)),
		gauge("lag_seconds", "The age of the last whole position, or of this process before the first.", func() float64 {
			if whole := p.whole.Load(); whole != nil {
				return time.Since(whole.time).Seconds()
			}
			return time.Since(began).Seconds()
		}),
	)
}

// report tells of progress until ctx ends.
func (p *Progress) report(ctx context.Context, notify func(string)) error {
	var copied, applied int64
	for quiet := quietReports; wait.For(ctx, reportEvery) == nil; quiet++ {
		rate := func(n *atomic.Int64, last *int64) string {
			before := *last
			*last = n.Load()
			return humanize.Comma((*last - before) / int64(reportEvery.Seconds()))
		}
		copyRate, applyRate := rate(&p.copiedRows, &copied), rate(&p.appliedRows, &applied)
		switch whole, left := p.whole.Load(), p.tablesToCopy.Load(); {
		case left > 0:
			notify(fmt.Sprintf("copied %s rows (%s), %s a second; tables left: %d", humanize.Comma(copied), humanize.Bytes(uint64(p.copiedBytes.Load())), copyRate, left))
		case whole == nil:
			notify(fmt.Sprintf("not yet whole, applying %s rows a second", applyRate))
		case quiet >= quietReports || time.Since(whole.time) > reportEvery:
			quiet = -1
			notify(fmt.Sprintf("at %v, %.1f s behind, applying %s rows a second; the slot holds %s of log",
				whole.lsn, time.Since(whole.time).Seconds(), applyRate, humanize.Bytes(uint64(max(p.heldBytes.Load(), 0)))))
		}
	}
	return nil
}
