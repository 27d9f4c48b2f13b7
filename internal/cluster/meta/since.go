package meta

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// An export of changes has a recipe that names an earlier instant. It holds that as it holds its own, and ends no later than either snapshot's lease.

// Earlier is the snapshot that an export has the changes since. Any other export has the zero value.
type Earlier struct {
	Snapshot string
	TS       base.Timestamp
	Needs    base.Key // as in [Export], but of this instant's sections
}

// IsZero reports whether there is no such snapshot.
func (e Earlier) IsZero() bool { return e.TS == 0 }

// Holds yields each instant that an export holds while it is active, with the first key that it needs there.
func (e *Export) Holds(yield func(base.Timestamp, base.Key) bool) {
	if yield(e.TS, e.Needs) && !e.Since.IsZero() && e.Since.TS != e.TS {
		yield(e.Since.TS, e.Since.Needs)
	}
}

// need sets the first section that an export needs at each of its instants, by a key in it, or by the table's end.
func (m *Machine) need(e *Export, key base.Key) {
	e.Needs = m.sectionStart(e.TS, e.Table, key)
	if !e.Since.IsZero() {
		e.Since.Needs = m.sectionStart(e.Since.TS, e.Table, e.Needs)
	}
}

// earlierSnapshot returns the snapshot that a spec asks for the changes since, if it names one. The time in a name may be in any zone.
func (m *Machine) earlierSnapshot(spec *ExportSpec) (*Snapshot, *Result) {
	name := spec.Since
	if schedule, due := m.scheduleOwning(name); schedule != nil {
		name = schedule.SnapshotName(due)
	}
	switch {
	case name == "":
		return nil, nil
	case m.hidden(name, m.key(spec.Owner)):
		return nil, noSnapshot(spec.Since)
	case m.Catalog.Schedule(name) != nil: // which of its snapshots the partner has is not for the cluster to guess
		return nil, new(failure(base.BadRequest, `"since" names the schedule %q: give the full name of the snapshot that your copy is of`, name))
	}
	s, refusal := m.snapshot(name)
	if refusal != nil && refusal.Err.Code == base.SnapshotExpired {
		refusal.Err.Message += ` (that is the snapshot in "since", so take a whole copy)`
	}
	return m.partWith(s, spec.Table), refusal
}

// vetSince refuses a spec that asks for changes which there cannot be. It is of a table in a later snapshot.
func (m *Machine) vetSince(spec *ExportSpec, later *Snapshot, table base.TableID) *Result {
	s, refusal := m.earlierSnapshot(spec)
	if s == nil {
		return refusal
	}
	switch then := m.tableIn(s, spec.Table); {
	case then == nil:
		return notCovered(s, spec.Table)
	case s.TS > later.TS:
		return new(failure(base.BadRequest, `snapshot %q was taken after %q: "since" must name the earlier one`, s.Name, later.Name))
	case *then != table:
		return new(failure(base.BadRequest, "table %q was replaced between the snapshots %q and %q, so its changes are not known: take a whole copy", spec.Table, s.Name, later.Name))
	case m.Format >= grantsOfCopiesSince && m.copiedUnderOtherGrant(spec, table, s):
		return new(failure(base.BadRequest, "the key's grant on table %q has changed since it exported snapshot %q, so no changes lead from that copy: take a whole copy of a later snapshot", spec.Table, s.Name))
	}
	return m.vetDelay(spec, s)
}

func notCovered(s *Snapshot, table string) *Result {
	return new(failure(base.BadRequest, "snapshot %q does not cover table %q", s.Name, table))
}

// endWith makes a new export end no later than a snapshot's lease.
func (e *Export) endWith(named *Snapshot) {
	e.Expiries = e.Expiries.earliest(e.ExpiresAt, named.Expiries, named.ExpiresAt)
	if named.Deadline < e.Deadline {
		e.Deadline = named.Deadline
		if !e.CrossedGap {
			e.ExpiresAt, e.Leeway = named.ExpiresAt, named.Leeway
		}
	}
	e.Doubt = max(e.Doubt, e.Deadline.Sub(named.Deadline.Add(-named.Doubt)))
	e.CrossedGap = e.CrossedGap || named.CrossedGap
	if e.CrossedGap && named.ExpiresAt.Add(named.Leeway).Before(e.ExpiresAt.Add(e.Leeway)) {
		e.ExpiresAt, e.Leeway = named.ExpiresAt, named.Leeway
	}
}

// earlierSelection returns what a spec would select of a table at an earlier instant, or nil if it would be refused there.
func (m *Machine) earlierSelection(spec *ExportSpec, table base.TableID, ts base.Timestamp) *schema.Selection {
	var owner Key
	set(&owner, m.key(spec.Owner))
	granted, err := m.grantedAt(&owner, spec.Table, ts)
	if err != nil {
		return nil
	}
	selection, _ := m.pinnedTable(table).SchemaAt(ts).Select(granted, spec.Slice) // nil after an error
	return selection
}
