package meta

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Format 3 took the length of an outage from wall clocks, and kept uncertainties about it until a witness or the clocks settled them.
// This file does the same when such a log is replayed. No command that is proposed now has an uncertainty, a witness or an epoch.

// ClockUncertainty says that an outage may have been longer than the cluster's time allows for.
type ClockUncertainty struct {
	By     time.Duration
	Absent []base.NodeID // any of these may settle it

	// Lone says that only one clock has shown how long the outage was. A witness that says less is then one clock against another.
	Lone bool `msg:",omitempty"`
	// Least is how much longer two clocks say that the outage was.
	Least time.Duration `msg:",omitempty"`

	// Counted says that some node has counted through the gap, so that no time was lost unless its machine was frozen.
	Counted bool `msg:",omitempty"`
	// Parts are the terms' uncertainties that have yet to be settled, oldest first. Only the catalog has them.
	Parts []TermUncertainty `msg:",omitempty"`
}

// TermUncertainty is one term's [ClockUncertainty].
type TermUncertainty struct {
	By      time.Duration
	Counted bool
}

// mostUncertainTerms bounds [ClockUncertainty.Parts]. Beyond that, the oldest are added up.
const mostUncertainTerms = 8

// partsWith returns the parts of d and of a later uncertainty. d may be nil.
func (d *ClockUncertainty) partsWith(later *ClockUncertainty) (parts []TermUncertainty) {
	if d != nil {
		parts = slices.Clone(d.Parts)
	}
	if len(parts) == mostUncertainTerms {
		parts[1].By, parts = min(parts[0].By+parts[1].By, mostUncertainty), parts[1:]
	}
	return append(parts, TermUncertainty{min(later.By, mostUncertainty), later.Counted})
}

// disproved returns how much of the latest uncertainty was needless, because earlier parts account for all the time that was lost.
//
// Each part comes of two clocks, of which one is right, so it was lost whole or not at all. If several runs of parts fit, the latest is believed, since that
// revives no lease. But one that ends in a counted part gives way, for a machine would have had to be frozen for just as long as an earlier clock was wrong.
func (d *ClockUncertainty) disproved(lost time.Duration) (needless time.Duration) {
	var later time.Duration
	for last, part := range slices.Backward(d.Parts) {
		var run time.Duration
		for i := last; i >= 0; i-- {
			run += d.Parts[i].By
			if later+run > mostUncertainty { // a lease's uncertainty is then no true sum
				break
			}
			if (lost - run).Abs() <= 2*Agreement {
				needless = max(later-max(lost-run, 0), 0)
				if !part.Counted {
					return needless
				}
			}
		}
		later = min(later+part.By, mostUncertainty)
	}
	return needless
}

// awaits reports whether a node is a witness that has yet to be heard. d may be nil.
func (d *ClockUncertainty) awaits(node base.NodeID) bool {
	return d != nil && slices.Contains(d.Absent, node)
}

// mostUncertainty is longer than any lease.
const mostUncertainty = 100 * 365 * 24 * time.Hour

// Witness is the word of a node that was absent when a [ClockUncertainty] arose.
type Witness struct {
	Node  base.NodeID
	Ahead time.Duration // of the cluster's time, by that node's reckoning
}

// addUncertainty takes in a term's uncertainty, once.
func (m *Machine) addUncertainty(term uint64, d *ClockUncertainty) {
	if d == nil || term <= m.DoubtTerm {
		return
	}
	m.DoubtTerm = term
	standing := m.hasUncertainLease()
	d.Parts = m.Catalog.Doubt.partsWith(d)
	m.eachLease(func(_ *base.Time, uncertainty *time.Duration) {
		*uncertainty = min(*uncertainty+min(d.By, mostUncertainty), mostUncertainty)
	})
	if earlier := m.Catalog.Doubt; standing && earlier != nil {
		// A witness settles all uncertainty, so it must have been absent each time. Any other has been told a time that may be short.
		d.Absent = slices.DeleteFunc(d.Absent, func(n base.NodeID) bool { return !earlier.awaits(n) })
		d.By, d.Lone, d.Least = min(earlier.By+min(d.By, mostUncertainty), mostUncertainty), d.Lone || earlier.Lone, earlier.Least
	}
	m.Catalog.Doubt = d
}

// hearWitness takes from each uncertain lease the time that two clocks say it has lost, if the witness settles that.
func (m *Machine) hearWitness(w *Witness) {
	d := m.Catalog.Doubt
	if !d.awaits(w.Node) {
		return
	}
	d.Absent = slices.DeleteFunc(d.Absent, func(n base.NodeID) bool { return n == w.Node })
	m.changed()
	switch ahead := max(w.Ahead, d.Least); {
	case w.Ahead < -goneBack:
	case d.Lone && ahead < d.By-Agreement:
		d.Lone, d.Least = false, ahead
	default:
		m.settleUncertainty(ahead)
	}
}

// noteEpoch keeps track of how the cluster's time stands to the time of day. If clocks agree again after an outage, the
// change in that is the time that was lost. So an uncertainty needs no witness, once a wrong clock is set right or a new node joins.
func (m *Machine) noteEpoch(epoch time.Time) {
	if epoch.IsZero() {
		return
	}
	if d := m.Catalog.Doubt; d != nil {
		lost := epoch.Sub(m.Epoch)
		if unknown := m.Epoch.IsZero() || lost < -Agreement; unknown && m.hasUncertainLease() { // clocks that have gone back show nothing
			return
		}
		m.settleUncertainty(max(lost, d.Least))
	}
	m.Epoch = epoch
}

func (m *Machine) hasUncertainLease() bool {
	return slices.ContainsFunc(m.Catalog.Exports, func(e Export) bool { return e.Ended == "" && e.Doubt > 0 }) ||
		slices.ContainsFunc(m.Catalog.Snapshots, func(s Snapshot) bool { return s.Doubt > 0 })
}

// settleUncertainty takes the time that was lost from each lease, as far as that was uncertain, and may have been lost since the lease began.
func (m *Machine) settleUncertainty(lost time.Duration) {
	needless := m.Catalog.Doubt.disproved(lost)
	m.Catalog.Doubt = nil
	m.eachLease(func(deadline *base.Time, uncertainty *time.Duration) {
		*deadline, *uncertainty = deadline.Add(-min(lost, max(*uncertainty-needless, 0))), 0
	})
	m.expireLeases()
}

func (m *Machine) eachLease(change func(deadline *base.Time, uncertainty *time.Duration)) {
	for i := range m.Catalog.Exports {
		if e := &m.Catalog.Exports[i]; e.Ended == "" {
			change(&e.Deadline, &e.Doubt)
		}
	}
	for i := range m.Catalog.Snapshots {
		change(&m.Catalog.Snapshots[i].Deadline, &m.Catalog.Snapshots[i].Doubt)
	}
	m.changed()
}

// dropUncertainty ends the uncertainties at the upgrade. Its term has a [Gap], so those leases go by wall clocks from then on.
func (m *Machine) dropUncertainty() {
	m.Catalog.Doubt = nil
	m.eachLease(func(_ *base.Time, uncertainty *time.Duration) { *uncertainty = 0 })
}
