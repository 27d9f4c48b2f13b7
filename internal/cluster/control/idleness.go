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
	// idleLimits is how many times its limit an export may go unused while its nodes serve, however often they fail in between.
	// So a partner whose visit meets a failure still has a whole limit to come again.
	idleLimits = 2
)

func (r *exportReport) idleTime(now time.Time) time.Duration {
	return min(now.Sub(r.active), now.Sub(r.excused))
}

func (r *exportReport) isAbandoned(e *meta.Export, now time.Time) bool {
	idle := r.idleTime(now) - idleSlack
	return idle > e.Idle || idle > 0 && r.forgiven+idle > idleLimits*e.Idle
}

// excuse starts an export's idle time again, for a failure that may have begun so long ago.
func (r *exportReport) excuse(e *meta.Export, now time.Time, failedFor time.Duration) {
	if now.Sub(r.asked)-idleSlack <= failedFor {
		r.forgiven = 0 // the report of a use may have been lost
	} else if !r.active.IsZero() {
		r.forgiven += min(max(r.idleTime(now)-failedFor, 0), e.Idle)
	}
	r.excused = now
}

// sinceServed returns for how long this leader has had no word that a node serves. The caller holds l.mu.
func (l *Leader) sinceServed(id base.NodeID) time.Duration {
	if n := l.nodes[id]; n != nil && !n.served.IsZero() {
		return time.Since(n.served)
	}
	return time.Since(l.began)
}

// forgivenToLog is zero until the last node that asked about the export has had time to report a use, or to count as down.
func (r *exportReport) forgivenToLog(now time.Time) time.Duration {
	if now.Sub(r.asked) <= downAfter+idleSlack {
		return 0
	}
	return r.forgiven
}

// idleToLog returns the idle time that a later leader can rely on.
func (r *exportReport) idleToLog(e *meta.Export, now time.Time) time.Duration {
	if r.active.IsZero() {
		return 0
	}
	return min(r.idleTime(now), now.Sub(r.asked)).Truncate(min(e.Idle/8, idleStep))
}

// isOwn reports whether an export has been used at a node, or else was made there.
func (r *exportReport) isOwn(e *meta.Export, node base.NodeID) bool {
	return slices.Contains(r.via, node) || r.via == nil && node == e.Via
}

// mayBeAsking reports whether an export's client may be asking a node that can neither serve it nor say so.
// A partner with one URL stays with its node, however long that is away. The caller holds l.mu.
func (l *Leader) mayBeAsking(r *exportReport, e *meta.Export, n meta.Node) bool {
	switch silence := l.silence(n.ID); {
	case r.isOwn(e, n.ID):
		return true
	case silence > l.lastTime.Sub(e.Created)+downAfter:
		return false // it was down already when the export's URL was given out
	default:
		return silence <= l.deadAfter(n)
	}
}

// excuseAt starts the idle time of a node's own exports again, and returns those. The node has said that it
// could not serve, as it does after every start. It may have been away too briefly for any leader to see that.
func (l *Leader) excuseAt(node base.NodeID) (own []meta.ExportID) {
	l.inspect(func(m *meta.Machine) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for i := range m.Catalog.Exports {
			e := &m.Catalog.Exports[i]
			if r := l.exports[e.ID]; r != nil && e.Ended == "" && r.isOwn(e, node) {
				r.excuse(e, l.presence.now(), l.sinceServed(node))
				own = append(own, e.ID)
			}
		}
	})
	return own
}

// logCounts proposes the exports' counts if they have changed, and the time in any case.
// It does nothing if that is no longer needed when its turn comes, so callers that wait together share one entry.
func (l *Leader) logCounts(ctx context.Context, needed func() bool) error {
	if !needed() {
		return nil
	}
	if err := l.counting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.counting.Release(1)
	if !needed() {
		return nil
	}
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
			r.loggedIdle, r.loggedForgiven = count.Idle, count.Forgiven > 0
		}
	}
	return nil
}

// logUse returns once the log no longer says that some exports are idle.
func (l *Leader) logUse(ctx context.Context, ids ...meta.ExportID) error {
	return l.logCounts(ctx, func() (outdated bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, id := range ids {
			if r := l.exports[id]; r != nil {
				r.asked, outdated = l.presence.now(), outdated || r.loggedIdle > 0 || r.loggedForgiven
			}
		}
		return outdated
	})
}

// logExcuses returns once the log has started the idle time of some exports again.
func (l *Leader) logExcuses(ctx context.Context, ids []meta.ExportID) error {
	return l.logCounts(ctx, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return slices.ContainsFunc(ids, func(id meta.ExportID) bool { return l.exports[id] != nil && l.exports[id].loggedIdle > 0 })
	})
}

// logHeartbeat returns once the log has what a heartbeat has shown of leases and of their use.
func (l *Leader) logHeartbeat(ctx context.Context, hb *Heartbeat) error {
	used := make([]meta.ExportID, len(hb.Activity))
	for i, a := range hb.Activity {
		used[i] = a.Export
	}
	if hb.Refuses {
		if err := l.logExcuses(ctx, l.excuseAt(hb.Node)); err != nil {
			return err
		}
	}
	if err := l.logUse(ctx, used...); err != nil {
		return err
	}
	return l.logTimers(ctx)
}
