package control

import (
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control/forecast"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// longestDiskWait bounds the Retry-After of a refusal for lack of disk, since progress and other tables free some disk all the time.
const longestDiskWait = time.Minute

// Until exports have been measured, each node that serves them is assumed to send this many bytes of text a second.
// These are low on purpose: they only decide how much of a rush waits for the first measurement.
const assumedStorageRate, assumedExportRate = 10e6, 100e6

// crowdedRate is how many bytes a second one storage node sends at its lowest pace.
const crowdedRate = 1.5e6

const (
	// measuringTime is how long new exports take to show a first rate.
	measuringTime = 2 * sampleEvery
	// An export with a shorter lease than this does not wait for measurements, which could be much of its life.
	leastLeaseToWait = 10 * time.Minute
)

// application is what admission needs to know of a claim, and of the catalog.
type application struct {
	fresh    bool        // it needs a new instant
	slice    bool        // it asks only for exports whose sizes are not known yet
	round    bool        // it is for the round that a continuous backup is in, which only a lack of disk may keep waiting
	newcomer *applicant  // nil for a snapshot, and for a slice, which is forecast only once its size is known
	admitted []applicant // exports that have been admitted, but are not active yet
	members  []meta.Node
	active   []meta.Export
	now      base.Time
}

func applicationOf(m *meta.Machine, c meta.Claim, onWaitlist []applicant) application {
	a := application{
		fresh: (c.Export == nil || c.Export.Snapshot == "") && m.HoldFor(c) == nil, members: slices.Clone(m.Catalog.Nodes), active: activeExports(m), now: m.Now,
	}
	a.round = m.IsForPresentRound(c)
	whole := m.WholeTables(c)
	if whole == nil {
		a.slice = c.Export != nil
		return a
	}
	a.newcomer = &applicant{id: c.Export.ID, tables: whole, lease: m.LeaseOf(c.Export)}
	counted := make(map[string]bool, len(onWaitlist))
	for _, other := range onWaitlist {
		counted[other.id.Stem()] = true
	}
	for i := range m.Catalog.Exports {
		delete(counted, m.Catalog.Exports[i].ID.Stem())
	}
	delete(counted, c.Export.ID.Stem())
	a.admitted = slices.DeleteFunc(onWaitlist, func(other applicant) bool { return !counted[other.id.Stem()] })
	return a
}

// admit says why the cluster has no room for another export or snapshot, if it has none.
func (l *Leader) admit(a application) *base.Error {
	refusal, o := l.assess(a)
	if refusal != nil || a.newcomer == nil || a.round {
		return refusal
	}
	if o.saturated {
		wait := seconds(o.all.WaitFor(o.newcomer))
		if wait == 0 {
			return nil
		}
		refusal = base.Errorf(base.Busy, "the cluster is sending all that it can, and with another export some would not finish within their leases: "+
			"there should be room in %v", wait.Round(time.Second))
		refusal.RetryAfter = wait
		l.noteFull(wait)
	} else if a.newcomer.lease >= leastLeaseToWait && len(o.unmeasured.Downloads) > 0 && !o.unmeasured.IsSafeWith(o.newcomer) {
		refusal = base.Errorf(base.Busy, "many exports have just begun or moved, and the cluster has yet to measure whether another would finish within its lease")
		refusal.RetryAfter = measuringTime
	}
	return refusal
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// outlook is what the downloads that have been admitted can expect.
type outlook struct {
	all        forecast.Forecast // at the rate that the cluster is sending now
	unmeasured forecast.Forecast // those that have only just begun, at the rate that they have shown or that is assumed
	// saturated says that the cluster can do no more. Only then does its present rate show its capacity.
	saturated bool
	newcomer  forecast.Download
}

// addUnmeasured counts a download that has only just begun. A short lease is counted as leastLeaseToWait,
// so that such an export neither waits for measurements nor makes others wait.
func (o *outlook) addUnmeasured(d forecast.Download) {
	d.Lease = max(d.Lease, leastLeaseToWait.Seconds())
	o.unmeasured.Downloads = append(o.unmeasured.Downloads, d)
}

// forgetRates counts every download, and the newcomer, as if it had only just begun.
func (o *outlook) forgetRates() {
	o.saturated, o.unmeasured = false, forecast.Forecast{Capacity: o.all.Capacity}
	for _, d := range o.all.Downloads {
		o.addUnmeasured(d)
	}
	o.all, o.newcomer.Lease = o.unmeasured, max(o.newcomer.Lease, leastLeaseToWait.Seconds())
}

// fitsAt reports whether the newcomer would finish with slack, and endanger no other, if the cluster sent no more than some rate.
func (o *outlook) fitsAt(rate float64) bool {
	return forecast.Forecast{Capacity: rate, Downloads: o.all.Downloads}.IsSafeWith(o.newcomer)
}

// assess returns a refusal that needs no forecast, if there is one. Otherwise it returns the outlook.
func (l *Leader) assess(a application) (*base.Error, outlook) {
	l.mu.Lock()
	defer l.mu.Unlock()
	storage := meta.StorageNode.Among(a.members)
	o, waiting := l.forecast(a)
	if refusal := l.shortOfDisk(storage); refusal != nil && a.fresh {
		if next := slices.Min(append(o.all.Finishes(), math.Inf(1))); !math.IsInf(next, 1) {
			refusal.RetryAfter = seconds(min(next, longestDiskWait.Seconds()))
		}
		return refusal, o
	}
	l.noteExporters(a.members)
	// If the instant is being exported already, export nodes may have it cached, and then it costs the storage nodes nothing more.
	full := func(load meta.Load) bool { return load.Saturated }
	exporters := meta.Exporters(slices.DeleteFunc(a.members, func(n meta.Node) bool { return !l.up(n) }))
	o.saturated = waiting && (l.most(exporters, full) || a.fresh && l.most(storage, full))
	crowded := l.most(storage, func(load meta.Load) bool { return load.Crowded })
	if (o.saturated || crowded) && l.takeover.underWay() {
		o.forgetRates()
	}
	if crowded && !a.round && (a.slice || !o.fitsAt(crowdedRate)) {
		return base.Errorf(base.Busy, "live traffic leaves no room for another export"), o
	}
	assumed := assumedExportRate*float64(len(meta.ExportNode.Among(exporters))) + assumedStorageRate*float64(len(meta.StorageNode.Among(exporters)))
	o.unmeasured.Capacity = max(o.unmeasured.Capacity, assumed)
	return nil, o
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

// most reports whether a condition holds for over half of the given nodes that are up. The caller holds l.mu.
func (l *Leader) most(nodes []meta.Node, holds func(meta.Load) bool) bool {
	up, count := 0, 0
	for _, n := range nodes {
		if r := l.nodes[n.ID]; r != nil && l.up(n) {
			up++
			if holds(r.load) {
				count++
			}
		}
	}
	return count > up/2
}

// forecast describes the exports that are being downloaded, and those that are too new for that to be known. It also reports
// whether any of them has been waiting for the cluster for long enough that its speed can be trusted. The caller holds l.mu.
func (l *Leader) forecast(a application) (o outlook, waiting bool) {
	for i := range a.active {
		e := &a.active[i]
		s := lookup(l.exports, e.ID).speed
		d := forecast.Download{Bytes: float64(e.Size.Bytes - max(s.sent, e.Confirmed)), Lease: e.LeaseLeft(a.now, l.lastWalls).Seconds(), Most: math.Inf(1)}
		if e.Parts > 0 { // a forecast counts text, in which a newcomer's size is known
			text := float64(e.TextBytes) / float64(e.Size.Bytes)
			d.Bytes, s.meanRate = text*d.Bytes, text*s.meanRate
		} else if e.Encoder != "" {
			d.Bytes = float64(e.TextBytes)
		}
		switch young := a.now.Sub(e.Created) < samplesAveraged*sampleEvery; {
		case !d.Running() || s.samples == 0 && !young:
			continue
		case s.samples < samplesAveraged:
			o.addUnmeasured(d)
			o.unmeasured.Capacity += s.meanRate
		case s.waitsForCluster():
			waiting = true
		default:
			d.Most = s.meanRate
		}
		o.all.Downloads = append(o.all.Downloads, d)
		o.all.Capacity += s.meanRate
	}
	if a.newcomer != nil {
		expected := func(e applicant) forecast.Download {
			d := forecast.Download{Lease: e.lease.Seconds(), Most: math.Inf(1)}
			for _, table := range e.tables {
				d.Bytes += float64(l.sizes[table])
			}
			return d
		}
		for _, e := range a.admitted {
			o.all.Downloads = append(o.all.Downloads, expected(e))
			o.addUnmeasured(expected(e))
		}
		o.newcomer = expected(*a.newcomer)
	}
	return o, waiting && o.all.Capacity > 0
}

// tableSizes has the size of each table as NDJSON, which is the longer format. It is the sum of the ranges' reports.
type tableSizes map[base.TableID]int64

// resize changes what a range's report says of its rows.
func (s *tableSizes) resize(r *rangeReport, table base.TableID, bytes int64) {
	if r.table != table || r.bytes != bytes {
		s.add(r.table, -r.bytes)
		s.add(table, bytes)
		r.table, r.bytes = table, bytes
	}
}

func (s *tableSizes) add(table base.TableID, bytes int64) {
	if *s == nil {
		*s = tableSizes{}
	}
	(*s)[table] += bytes
	if (*s)[table] == 0 {
		delete(*s, table)
	}
}
