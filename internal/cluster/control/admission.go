package control

import (
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// longestDiskWait bounds the Retry-After for want of disk, since progress and other tables free some all the time.
const longestDiskWait = time.Minute

// application is what admission needs to know of a claim, and of the catalog.
type application struct {
	fresh    bool      // it needs a new instant
	newcomer *download // nil for a snapshot, or a table whose size is not known
	members  []meta.Node
	active   []meta.Export
	now      base.Time
}

func applicationOf(m *meta.Machine, c meta.Claim, tables []base.TableID) application {
	a := application{
		fresh: c.Export == nil || c.Export.Snapshot == "", members: slices.Clone(m.Catalog.Nodes), active: activeExports(m), now: m.Now,
	}
	if c.Export == nil {
		return a
	}
	// The newest instant of the table gives its size. One with no instant has no export that a forecast could learn from.
	for _, pin := range m.Catalog.Pins {
		if pinned := m.Catalog.Pinned(pin.TS, tables[0]); pinned != nil && pin.Ready {
			a.newcomer = &download{bytes: float64(pinned.Totals.In[c.Export.Format].Bytes), lease: c.Export.Lease.Seconds(), most: math.Inf(1)}
		}
	}
	return a
}

// admit says why the cluster has no room for another export or snapshot, if it has none.
func (l *Leader) admit(a application) *base.Error {
	refusal, f, saturated := l.assess(a)
	switch {
	case refusal != nil:
		return refusal
	case !saturated || a.newcomer == nil:
		return nil
	}
	if wait := seconds(f.waitFor(*a.newcomer)); wait > 0 {
		refusal = base.Errorf(base.Busy, "the cluster is sending all that it can, and with another export some would not finish within their leases: "+
			"there should be room in %v", wait.Round(time.Second))
		refusal.RetryAfter = wait
	}
	return refusal
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// assess returns a refusal that needs no forecast, if there is one. Otherwise it returns the forecast,
// and whether the cluster is saturated. Only then is what it sends now a measure of what it can.
func (l *Leader) assess(a application) (_ *base.Error, _ forecast, saturated bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	storage := meta.StorageNode.Among(a.members)
	f, waiting := l.forecast(a)
	if refusal := l.shortOfDisk(storage); refusal != nil && a.fresh {
		if next := slices.Min(append(f.finishes(), math.Inf(1))); !math.IsInf(next, 1) {
			refusal.RetryAfter = seconds(min(next, longestDiskWait.Seconds()))
		}
		return refusal, f, false
	}
	if l.most(storage, func(load meta.Load) bool { return load.Crowded }) {
		return base.Errorf(base.Busy, "live traffic leaves no room for another export"), f, false
	}
	// Export nodes may have an instant that is being exported already, and then cost the storage nodes nothing more.
	full := func(load meta.Load) bool { return load.Saturated }
	exporters := meta.Exporters(slices.DeleteFunc(a.members, func(n meta.Node) bool { return !l.up(n) }))
	return nil, f, waiting && (l.most(exporters, full) || a.fresh && l.most(storage, full))
}

// shortOfDisk says which node cannot hold another instant, if any cannot. The caller holds l.mu.
func (l *Leader) shortOfDisk(storage []meta.Node) *base.Error {
	for _, n := range storage {
		switch r := l.nodes[n.ID]; {
		case r == nil || !l.up(n):
		case PressureOf(r.load) >= NoNewPins:
			return base.Errorf(base.Busy, "node %d is too short of disk to hold another instant", n.ID)
		case r.load.Budget.Full():
			return base.Errorf(base.Busy, "node %d has no room for another instant within its --export-disk-bytes", n.ID)
		}
	}
	return nil
}

// most reports whether something holds for over half of those of some nodes that are up. The caller holds l.mu.
func (l *Leader) most(nodes []meta.Node, holds func(meta.Load) bool) bool {
	up, count := 0, 0
	for _, n := range nodes {
		if r := l.nodes[n.ID]; r != nil && l.up(n) {
			if up++; holds(r.load) {
				count++
			}
		}
	}
	return count > up/2
}

// forecast describes the exports that are being downloaded, or were created too lately to tell.
// It also reports whether any has been waiting for the cluster for long enough to go by. The caller holds l.mu.
func (l *Leader) forecast(a application) (f forecast, waiting bool) {
	for _, e := range a.active {
		s := lookup(l.exports, e.ID).speed
		d := download{bytes: float64(e.Size.Bytes - max(s.sent, e.Confirmed)), lease: e.Deadline.Sub(a.now).Seconds(), most: math.Inf(1)}
		switch young := a.now.Sub(e.Created) < samplesAveraged*sampleEvery; {
		case !d.running() || s.samples == 0 && !young:
			continue
		case s.samples < samplesAveraged:
		case s.waitsForCluster():
			waiting = true
		default:
			d.most = s.meanRate
		}
		f.capacity, f.downloads = f.capacity+s.meanRate, append(f.downloads, d)
	}
	return f, waiting && f.capacity > 0
}
