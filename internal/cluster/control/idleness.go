package control

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// The log has the time for which each export has been idle, so that the next leader counts on from it.
// It never has too much: a request for an export's bytes, or a report of its use, is answered only once the log's figure is no longer too high.

const (
	// idleSince is the version from which the log has that time.
	idleSince base.Version = 5
	// idleSlack allows for the time that news of a download takes to get here.
	idleSlack = 1500 * time.Millisecond
	// idleStep is the most by which the logged time is rounded down.
	idleStep = 10 * time.Second
	// retryTime is the least that is left of an idle limit when a node can serve again.
	retryTime = 5 * time.Second
)

func (r *exportReport) idleTime(now time.Time) time.Duration {
	return min(now.Sub(r.active), now.Sub(r.excused))
}

// idleToLog returns the idle time that a later leader can rely on.
func (r *exportReport) idleToLog(e *meta.Export, now time.Time) time.Duration {
	if r.active.IsZero() {
		return 0
	}
	return min(r.idleTime(now), now.Sub(r.asked)).Truncate(min(e.Idle/8, idleStep))
}

// excuse allows for an export's client asking some nodes that can neither serve it nor say so. The caller holds l.mu.
//
// A partner with one URL stays with its node, however long that is away, so the idle time then starts again. Any other node only stops it.
func (l *Leader) excuse(r *exportReport, e *meta.Export, unable []meta.Node, now time.Time) {
	isOwn := func(n meta.Node) bool { return slices.Contains(r.via, n.ID) || r.via == nil && n.ID == e.Via }
	mayBeNext := func(n meta.Node) bool {
		silence := l.silence(n.ID)
		return silence <= l.deadAfter(n) && silence <= l.lastTime.Sub(e.Created)+downAfter // or it was down already when the export's URL was given out
	}
	switch {
	case e.CrossedGap && e.LapsesBy(l.lastTime, l.lastWalls), slices.ContainsFunc(unable, isOwn):
		r.excused = now
	case !r.active.IsZero() && slices.ContainsFunc(unable, mayBeNext):
		r.excused = now.Add(-max(min(r.idleTime(now)-now.Sub(r.lived), e.Idle-retryTime), 0))
	}
}

// logCounts proposes the exports' counts if they have changed, and the time in any case.
func (l *Leader) logCounts(ctx context.Context) error {
	if err := l.counting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.counting.Release(1)
	var active []meta.Export
	var logged []meta.Sent // the machine replaces it whole
	l.inspect(func(m *meta.Machine) { active, logged = activeExports(m), m.Sent })
	counts := l.countsToLog(active, logged, l.Book.Transport.Version())
	if _, err := l.propose(l.ctx, &meta.Command{Sent: counts}); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, count := range counts {
		if r := l.exports[count.ID]; r != nil {
			r.loggedIdle = count.Idle
		}
	}
	return nil
}

// logUse returns once the log no longer says that some exports are idle.
func (l *Leader) logUse(ctx context.Context, ids ...meta.ExportID) error {
	outdated := false
	l.mu.Lock()
	for _, id := range ids {
		if r := l.exports[id]; r != nil {
			r.asked, outdated = l.presence.now(), outdated || r.loggedIdle > 0
		}
	}
	l.mu.Unlock()
	if !outdated {
		return nil
	}
	return l.logCounts(ctx)
}

// logHeartbeat returns once the log has what a heartbeat has shown of leases and of their use.
func (l *Leader) logHeartbeat(ctx context.Context, hb *Heartbeat) error {
	used := make([]meta.ExportID, len(hb.Activity))
	for i, a := range hb.Activity {
		used[i] = a.Export
	}
	if err := l.logUse(ctx, used...); err != nil {
		return err
	}
	return l.logTimers(ctx)
}
