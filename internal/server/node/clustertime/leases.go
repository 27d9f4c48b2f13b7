package clustertime

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Leases times the cluster's leases on one node, and keeps the timers in its folder.
type Leases struct {
	clock  boottime.Clock
	folder *folder.Folder
	logger *slog.Logger
	timers leaseTimers
}

// NewLeases returns timers that take in news at once, but count steadily only after [Leases.Start].
func NewLeases(clock boottime.Clock, f *folder.Folder, logger *slog.Logger) *Leases {
	return &Leases{clock: clock, folder: f, logger: logger}
}

// Start goes on with the saved timers, and keeps them counting until ctx ends.
func (l *Leases) Start(ctx context.Context, host *replica.Host) {
	l.resumeTimers()
	go l.timeLeases(ctx)
	go l.keepTimers(ctx, host)
}

// Report returns what a heartbeat should carry that is sent at some [boottime.Now].
func (l *Leases) Report(sent time.Duration) meta.Remainders { return l.timers.report(sent) }

// Brief takes in the catalog and the time that answered the last report.
func (l *Leases) Brief(c *meta.Catalog, told base.Time) {
	l.timers.brief(l.clock.Now(), c, told)
}

// timeLeases keeps the timers counting, whatever the heartbeats are waiting for.
func (l *Leases) timeLeases(ctx context.Context) {
	for wait.For(ctx, tickEvery) == nil {
		l.timers.hear(l.clock.Now(), nil)
	}
}

// Serve takes the meta leader's news of the leases that it has granted.
func (l *Leases) Serve(body []byte, _ func([]byte, error)) {
	var granted meta.Remainders
	if _, err := granted.UnmarshalMsg(body); err != nil {
		l.logger.Warn("could not decode the meta leader's news of leases", "error", err)
		return
	}
	l.timers.hear(l.clock.Now(), granted)
}

// resumeTimers goes on with the lease timers that an earlier process saved.
func (l *Leases) resumeTimers() {
	left, err := l.folder.Timers()
	if err != nil {
		l.logger.Warn("going on without the saved timers of leases", "error", err)
	}
	l.timers.hear(l.clock.Now(), left)
}

// keepTimers saves the lease timers whenever they know more than the cluster may be able to tell the next process.
// A voter that is no longer briefed also times the leases in its log, of which it may have had no other word.
func (l *Leases) keepTimers(ctx context.Context, host *replica.Host) {
	failing := false
	for wait.For(ctx, meta.Agreement) == nil {
		if r := host.Replica(base.MetaRange); r != nil && l.timers.unbriefed(l.clock.Now()) > control.ViewTime {
			r.InspectUncommitted(func(m statemachine.Machine) { l.timers.hear(l.clock.Now(), m.(*meta.Machine).Leases()) })
		}
		err := l.timers.save(l.clock.Now(), l.folder.SaveTimers)
		if err != nil && !failing {
			l.logger.Warn("could not save the timers of leases", "error", err)
		}
		failing = err != nil
	}
}
