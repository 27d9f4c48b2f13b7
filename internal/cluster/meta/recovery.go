package meta

import (
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Recovery is a range that takes the place of some that were lost. The catalog keeps it for as long as its table, since their members may return at any time.
type Recovery struct {
	Range    base.Descriptor // as it begins, with one replica
	Replaces []base.RangeID
	Sources  []base.NodeID // whose replicas it is made from, the best first
	Plan     string        // to which the operator agreed
	Loss     Loss
	Done     bool  // the range has its rows, so the old replicas can go
	Roll     *Roll `msg:",omitempty" since:"5"`
}

// RollsSince is the first version whose recoveries have a [Roll].
const RollsSince base.Version = 5

// Roll says who was missing when a recovery was planned, and how far its ranges were known to have come.
type Roll struct {
	Absent []base.NodeID // their replicas may have writes that the recovered range lacks
	Terms  Terms
	Spans  []base.Span // of the ranges that it replaces
}

// Terms has the starts of some ranges' last terms, as the map knew them.
type Terms []RangeTerms

// RangeTerms has those of one range.
type RangeTerms struct {
	Range  base.RangeID
	Starts []TermStart
}

// Overtaken returns the index from which a range has committed no entry of some term or an earlier one. If none is known, it returns the highest.
func (all Terms) Overtaken(id base.RangeID, term uint64) uint64 {
	if of := find(all, func(t RangeTerms) bool { return t.Range == id }); of != nil {
		if next := find(of.Starts, func(s TermStart) bool { return s.Term > term }); next != nil {
			return next.Index
		}
	}
	return math.MaxUint64
}

// Terms returns those of its roll, if it has one.
func (r Recovery) Terms() Terms {
	if r.Roll == nil {
		return nil
	}
	return r.Roll.Terms
}

// Missed reports whether the recovery may have been planned without a node's replicas.
func (r Recovery) Missed(node base.NodeID) bool {
	if r.Roll == nil {
		return !slices.Contains(r.Sources, node)
	}
	return slices.Contains(r.Roll.Absent, node)
}

// RecoveredWithout reports whether some recovery is known to have been planned without a node.
func (c *Catalog) RecoveredWithout(node base.NodeID) bool {
	return slices.ContainsFunc(c.Recoveries, func(r Recovery) bool { return r.Roll != nil && r.Missed(node) })
}

// Loss is what a recovered range lacks, besides any writes that reached none of its sources.
type Loss struct {
	Empty      []base.Span // no replica had these keys
	Unreadable []base.Span // the best replica had a bad block here, so rows may be missing or out of date
}

// Founder returns the node that makes the range's first replica.
func (r Recovery) Founder() base.NodeID { return r.Range.Replicas[0].ID.Node() }

// Needs returns the nodes without which it cannot be finished.
func (r Recovery) Needs() []base.NodeID { return append(slices.Clone(r.Sources), r.Founder()) }

// Table returns the table that it belongs to.
func (r Recovery) Table() base.TableID { return r.Range.Span.Start.Table() }

// FinishRecovery records that a recovered range has its rows.
type FinishRecovery struct {
	Range base.RangeID
	Loss  *Loss // nil if it is as planned
}

// Recovery returns the recovery that makes a range, or nil.
func (c *Catalog) Recovery(id base.RangeID) *Recovery {
	return find(c.Recoveries, func(r Recovery) bool { return r.Range.ID == id })
}

// Retirer returns the recovery that has taken the place of a range, or nil. If there are several, it is a finished one if any is.
func (c *Catalog) Retirer(old base.Descriptor) *Recovery {
	if r := find(c.Recoveries, func(r Recovery) bool { return r.Done && r.Range.Retires(old) }); r != nil {
		return r
	}
	return find(c.Recoveries, func(r Recovery) bool { return r.Range.Retires(old) })
}

// EndedBy returns the exports and the snapshots that some recoveries end. A recovered range has no history, so it serves no earlier instant.
func (c *Catalog) EndedBy(plan []Recovery) (exports []ExportID, snapshots []string) {
	for _, e := range c.Exports {
		first := e.Needs
		for _, needed := range e.Holds {
			first = min(first, needed)
		}
		if e.Ended == "" && slices.ContainsFunc(plan, func(r Recovery) bool { return r.Table() == e.Table && first < r.Range.Span.End }) {
			exports = append(exports, e.ID)
		}
	}
	for _, s := range c.Snapshots {
		if slices.ContainsFunc(plan, func(r Recovery) bool { return slices.Contains(s.Tables, r.Table()) }) {
			snapshots = append(snapshots, s.Name)
		}
	}
	return exports, snapshots
}

// mayRecover reports whether a closing table's lost ranges can be recovered, for the sake of their outcomes. That would end its pins.
func (m *Machine) mayRecover(closing Table) bool {
	return m.Format >= closingRecoveriesSince && m.Now < closing.Until && !m.Catalog.IsPinned(closing.ID)
}

// RecoverablePredecessors returns the tables that one has replaced, and whose ranges its transactions still ask for their outcomes.
func (m *Machine) RecoverablePredecessors(table base.TableID) (ids []base.TableID) {
	successor := find(m.Catalog.Tables, hasID(table))
	for _, t := range m.Catalog.Closing {
		if successor != nil && t.Definition.Name == successor.Definition.Name && m.mayRecover(t) {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

func (m *Machine) beginRecoveries(term uint64, plan []Recovery) Result {
	var news []Range
	for _, r := range plan {
		if closing := find(m.Catalog.Closing, hasID(r.Table())); m.Catalog.Deleted(r.Table()) && (closing == nil || !m.mayRecover(*closing)) {
			return failure(base.TableNotFound, "the table has just been deleted")
		}
		if slices.ContainsFunc(m.Ranges.Overlapping(r.Range.Span), func(old Range) bool { return old.Descriptor.Era() >= r.Range.Era() }) {
			return failure(base.Conflict, "another recovery of these ranges has just begun")
		}
		if m.Ranges.isOvertaken(r) {
			return failure(base.Conflict, "some of these ranges were empty, and have just been retired: ask for a new plan")
		}
		news = append(news, Range{Descriptor: r.Range})
	}
	if m.abandonPins() {
		m.raiseCeiling(term)
	}
	exports, snapshots := m.Catalog.EndedBy(plan)
	m.endSnapshots(base.EndRecovered, func(s Snapshot) bool { return slices.Contains(snapshots, s.Name) })
	m.endExports(base.EndRecovered, func(e Export) bool { return slices.Contains(exports, e.ID) })
	for _, r := range plan {
		m.Catalog.Recoveries = slices.DeleteFunc(m.Catalog.Recoveries, func(old Recovery) bool {
			if old.Done || !old.Range.Span.Overlaps(r.Range.Span) {
				return false
			}
			r.Replaces = slices.Concat(r.Replaces, old.Replaces)
			return true
		})
		m.Catalog.Recoveries = append(m.Catalog.Recoveries, r)
	}
	m.loseSources(func(source string) bool {
		return slices.ContainsFunc(plan, func(r Recovery) bool {
			t := find(m.Catalog.Tables, hasID(r.Table()))
			return t != nil && m.Catalog.OwnerOf(t.Definition.Name) == source
		})
	})
	m.updateRanges(news...)
	m.changed()
	m.noteRevocation()
	return Result{}
}

func (m *Machine) finishRecovery(f *FinishRecovery) {
	if r := m.Catalog.Recovery(f.Range); r != nil && !r.Done {
		r.Done = true
		if f.Loss != nil {
			r.Loss = *f.Loss
		}
		m.changed()
	}
}

// isRecovering reports whether a table has a range that is being rebuilt. A pin must wait for that, or it might be armed in the old one.
func (m *Machine) isRecovering(table base.TableID) bool {
	return slices.ContainsFunc(m.Catalog.Recoveries, func(r Recovery) bool { return !r.Done && r.Table() == table })
}
