package control

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control/forecast"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// yieldingSince is the version from which a briefing can name exports that yield.
const yieldingSince base.Version = 5

// chooseYielding decides which downloads give way, if not all can finish. One goroutine calls it.
func (l *Leader) chooseYielding(active []meta.Export, now base.Time) {
	yielding := l.triage.Yielding(l.elapsed().Seconds(), 1./governor.YieldingPart, l.waitingDownloads(active, now))
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.yielding) == 0 && len(yielding) > 0 {
		l.Logger.Warn("not all exports can finish within their leases, so some give way to the rest", "giving_way", len(yielding), "active", len(active))
	}
	l.yielding = yielding
}

// waitingDownloads returns those that the cluster holds back. It leaves out exports with parts, since a shard or a reader of some columns would seem far later than it is.
func (l *Leader) waitingDownloads(active []meta.Export, now base.Time) (all []forecast.Progress[meta.ExportID]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range active {
		if s := &lookup(l.exports, e.ID).speed; s.waitsForCluster() && e.Parts == 0 {
			all = append(all, forecast.Progress[meta.ExportID]{
				ID: e.ID, Sent: float64(max(s.sent, e.Confirmed)), Total: float64(e.Size.Bytes), Lease: e.LeaseLeft(now, l.lastWalls).Seconds(),
			})
		}
	}
	return all
}
