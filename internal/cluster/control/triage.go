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
	shared := l.holdingsOfInstants(active, members)
	for i := range active {
		e, r := &active[i], lookup(l.exports, active[i].ID)
		if r.speed.waitsForCluster() && (e.Parts == 0 || e.Confirmed > 0) {
			all = append(all, forecast.Progress[meta.ExportID]{
				ID: e.ID, Sent: float64(max(r.speed.sent, e.Confirmed)), Total: float64(e.Size.Bytes), Lease: e.LeaseLeft(now, l.lastWalls).Seconds(),
				Age: now.Sub(e.Created).Seconds(), Holdings: forecast.Holdings{Own: r.ownHolding(e), Shared: shared[e.TS]},
			})
		}
	}
	return all
}

func (r *exportReport) ownHolding(e *meta.Export) forecast.Holding {
	return forecast.Holding{Bytes: float64(r.held.reported), Budget: float64(e.Budget), Part: 1 - float64(e.Confirmed)/float64(max(e.Size.Bytes, 1))}
}

// holdingsOfInstants returns what each instant holds against the fullest node's budget. That is as much as its export that holds most, since they end together.
// The caller holds l.mu.
func (l *Leader) holdingsOfInstants(active []meta.Export, members []meta.Node) map[base.Timestamp]forecast.Holding {
	instants, most := map[base.Timestamp]forecast.Holding{}, map[base.Timestamp]float64{}
	for i := range active {
		e := &active[i]
		h := lookup(l.exports, e.ID).ownHolding(e)
		if h.Bytes <= most[e.TS] {
			continue
		}
		most[e.TS] = h.Bytes
		if e.Snapshot != "" && h.Part > 0 { // the snapshot keeps what its exports have released
			h.Bytes, h.Part = h.Bytes/h.Part, 1
		}
		instants[e.TS] = h
	}
	var largest float64
	for _, h := range instants {
		largest = max(largest, h.Bytes)
	}
	// A node counts files and an export counts rows, so they are compared by their ratio. The instants that hold most are ended first.
	fullness := l.fullestBudget(members)
	for ts, h := range instants {
		h.Budget = largest / fullness
		instants[ts] = h
	}
	return instants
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
