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
func (l *Leader) chooseYielding(active []meta.Export, members []meta.Node, now base.Time) {
	yielding := l.triage.Yielding(l.elapsed().Seconds(), governor.YieldingShare, l.waitingDownloads(active, members, now))
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.yielding) == 0 && len(yielding) > 0 {
		l.Logger.Warn("not all exports can finish within their leases and budgets, so some give way to the rest", "giving_way", len(yielding), "active", len(active))
	}
	l.yielding = yielding
}

// waitingDownloads returns those that the cluster holds back. An export with parts counts only once its client
// has confirmed some, which shows how far it has to go. A reader of some columns would seem far later than it is.
func (l *Leader) waitingDownloads(active []meta.Export, members []meta.Node, now base.Time) (all []forecast.Progress[meta.ExportID]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var largest float64
	for i := range active {
		e, r := &active[i], lookup(l.exports, active[i].ID)
		own, shared := holdingsOf(e, r.held.reported)
		largest = max(largest, shared.Bytes)
		if r.speed.waitsForCluster() && (e.Parts == 0 || e.Confirmed > 0) {
			all = append(all, forecast.Progress[meta.ExportID]{
				ID: e.ID, Sent: float64(max(r.speed.sent, e.Confirmed)), Total: float64(e.Size.Bytes), Lease: e.LeaseLeft(now, l.lastWalls).Seconds(),
				Own: own, Shared: shared,
			})
		}
	}
	// A node counts files and an export counts rows, so they are compared by their ratio. The instants that hold most are ended first.
	if fullness := l.fullestBudget(members); fullness > 0 {
		for i := range all {
			all[i].Shared.Budget = largest / fullness
		}
	}
	return all
}

// holdingsOf returns what an export that holds some bytes has against its own budget, and against the nodes'. A named snapshot keeps what its exports have released.
func holdingsOf(e *meta.Export, held int64) (own, shared forecast.Holding) {
	own = forecast.Holding{Bytes: float64(held), Budget: float64(e.Budget), Part: 1 - float64(e.Confirmed)/float64(max(e.Size.Bytes, 1))}
	if e.Snapshot != "" && own.Part > 0 {
		return own, forecast.Holding{Bytes: own.Bytes / own.Part, Part: 1}
	}
	return own, forecast.Holding{Bytes: own.Bytes, Part: own.Part}
}

// fullestBudget returns the greatest [meta.Budget.Fullness] of a storage node. The caller holds l.mu.
func (l *Leader) fullestBudget(members []meta.Node) (fullness float64) {
	for _, n := range meta.StorageNode.Among(members) {
		if r := l.nodes[n.ID]; r != nil && l.up(n) {
			fullness = max(fullness, r.load.Budget.Fullness())
		}
	}
	return fullness
}
