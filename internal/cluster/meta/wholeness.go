package meta

import (
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// A cut notes the position of each source that is whole, and only those get that instant. A source that is split has its hold instead,
// which is a snapshot that its follower took just before. A snapshot of all tables has a part for each source, of the same name and at either instant.

// holdName is one that no user can give a snapshot.
func holdName(source string) string { return "/" + source }

func isHoldName(name string) bool { return strings.HasPrefix(name, "/") }

func (m *Machine) hold(source string) *Snapshot {
	return find(m.Catalog.Snapshots, func(s Snapshot) bool { return s.Hold && s.Source.Name == source })
}

func (m *Machine) endHold(source string) {
	m.endSnapshots(base.EndReleased, func(s Snapshot) bool { return s.Hold && s.Source.Name == source })
}

// moved answers a claim whose source has been split or made whole on its way. The leader asks again.
func moved() Result {
	result := failure(base.Unavailable, "the source kept changing while an instant was being pinned: ask again")
	result.Moved = true
	return result
}

// wholeSources returns the positions of the sources that are whole.
func (m *Machine) wholeSources() (whole []base.SourcePosition) {
	for _, f := range m.Following {
		if !f.Split && !m.Catalog.Source(f.Name).Released {
			whole = append(whole, base.SourcePosition{Name: f.Name, LSN: f.Position.LSN, Time: f.Position.Time})
		}
	}
	return whole
}

// standIn returns the hold that stands for a table's present state, if its source is split. It refuses a table that has no whole state to give.
func (m *Machine) standIn(table string) (*Snapshot, *Result) {
	f := m.following(m.Catalog.OwnerOf(table))
	if f == nil || !f.Split {
		return nil, nil
	}
	switch hold := m.hold(f.Name); {
	case f.Position.LSN == 0:
		return nil, new(failure(base.Unavailable, "table %q has no instant until the copy of source %q is whole: see 'tidemark sources'", table, f.Name))
	case hold == nil:
		return nil, new(failure(base.Unavailable, "source %q is within a transaction, and the pin of its last whole state has ended, so table %q has no instant until its follower has finished that", f.Name, table))
	case m.tableIn(hold, table) == nil:
		return nil, new(failure(base.Unavailable, "table %q is new to source %q, and has no instant until its copy is whole", table, f.Name))
	default:
		return hold, nil
	}
}

// firstTable returns one of the tables that a claim names, if it asks for their present state.
func (c *Claim) firstTable() (_ string, ok bool) {
	switch {
	case c.Export != nil:
		return c.Export.Table, c.Export.Snapshot == ""
	case len(c.Snapshot.Tables) > 0:
		return c.Snapshot.Tables[0], true
	}
	return "", false
}

// HoldFor returns the hold that a claim would get in place of a new instant, or nil.
func (m *Machine) HoldFor(c Claim) (hold *Snapshot) {
	if table, ok := c.firstTable(); ok {
		hold, _ = m.standIn(table)
	}
	return hold
}

// vetSharing refuses exports that cannot be of one instant.
func (m *Machine) vetSharing(c Claim) *Result {
	if len(c.With) == 0 {
		return nil
	}
	ownerOf := m.Catalog.OwnerOf
	if c.Export.Snapshot != "" {
		named, _ := m.snapshotToExport(c.Export.Snapshot) // the exports have been vetted
		ownerOf = func(table string) string {
			if part := m.partWith(named, table); part.Part {
				return part.Source.Name
			}
			return ""
		}
	}
	var tables []string
	for _, spec := range c.Exports() {
		tables = append(tables, spec.Table)
	}
	return soleOwner(tables, ownerOf)
}

// presentTables is [Machine.tableIDs] for the tables that a new snapshot would have.
func (m *Machine) presentTables(spec *SnapshotSpec) (ids []base.TableID, _ *Result) {
	if refusal := soleOwner(spec.Tables, m.Catalog.OwnerOf); refusal != nil {
		return nil, refusal
	}
	for _, table := range spec.Tables {
		hold, refusal := m.standIn(table)
		if refusal != nil {
			return nil, refusal
		}
		if hold == nil {
			return m.tableIDs(spec.Tables...)
		}
		ids = append(ids, *m.tableIn(hold, table))
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// partWith returns the part of a snapshot that has a table, or else the snapshot itself. s may be nil.
func (m *Machine) partWith(s *Snapshot, table string) *Snapshot {
	for i := range m.Catalog.Snapshots {
		if part := &m.Catalog.Snapshots[i]; part.Part && s != nil && part.Name == s.Name && m.tableIn(part, table) != nil {
			return part
		}
	}
	return s
}

// instantOf returns the instant at which a new claim gets a source, and its position there, given the pin that was made for it. The position is nil if there is none.
func (m *Machine) instantOf(source string, ts base.Timestamp) (base.Timestamp, *base.SourcePosition) {
	if hold := m.hold(source); m.following(source).Split && hold != nil {
		return hold.TS, hold.Source
	}
	pin := find(m.Catalog.Pins, func(p Pin) bool { return p.TS == ts })
	if pin == nil || m.following(source).Split {
		return ts, nil
	}
	return ts, find(slices.Clone(pin.Sources), func(p base.SourcePosition) bool { return p.Name == source })
}

// placeClaim returns the instant that a vetted claim for the present gets, and its source's position if it has one.
func (m *Machine) placeClaim(c Claim, ts base.Timestamp) (base.Timestamp, *base.SourcePosition, *Result) {
	table, ok := c.firstTable()
	if !ok { // it is of all tables
		for _, whole := range m.wholeSources() {
			if _, at := m.instantOf(whole.Name, ts); at == nil {
				return 0, nil, new(moved())
			}
		}
	}
	f := m.following(m.Catalog.OwnerOf(table))
	if f == nil && ts == 0 && len(m.Following) > 0 { // it was to have the hold of a source that has been released since
		return 0, nil, new(moved())
	} else if f == nil {
		return ts, nil, nil
	}
	ts, at := m.instantOf(f.Name, ts)
	switch spec := c.Snapshot; {
	case at == nil, spec != nil && spec.Hold && (f.Split || at.LSN != f.Position.LSN || !at.Time.Equal(f.Position.Time)):
		return 0, nil, new(moved())
	case spec != nil && spec.Firing != nil && !at.Time.Equal(spec.Firing.Due):
		return 0, nil, new(failure(base.Conflict, "source %q is not at the time of schedule %q", f.Name, spec.Firing.Schedule))
	}
	return ts, at, nil
}

// divide takes the sources' tables out of a new snapshot of all tables, and returns its parts. A source that has no whole state gets none.
func (m *Machine) divide(s *Snapshot) (parts []Snapshot) {
	if len(m.Following) == 0 {
		return nil
	}
	ownerOf := func(id base.TableID) string { return m.Catalog.OwnerOf(m.pinnedTable(id).Definition.Name) }
	for _, f := range m.Following {
		part := *s
		part.Part, part.Tables = true, slices.DeleteFunc(slices.Clone(s.Tables), func(id base.TableID) bool { return ownerOf(id) != f.Name })
		part.TS, part.Source = m.instantOf(f.Name, s.TS)
		if part.Source != nil && f.Split {
			part.Tables = slices.Clone(m.hold(f.Name).Tables)
		}
		if part.Source != nil && len(part.Tables) > 0 {
			parts = append(parts, part)
		}
	}
	s.Tables = slices.DeleteFunc(slices.Clone(s.Tables), func(id base.TableID) bool { return ownerOf(id) != "" })
	return parts
}

// withParts extends a choice of snapshots to all that share their names, since a snapshot and its parts end together.
func (m *Machine) withParts(match func(Snapshot) bool) func(Snapshot) bool {
	names := map[string]bool{}
	for _, s := range m.Catalog.Snapshots {
		if match(s) {
			names[s.Name] = true
		}
	}
	return func(s Snapshot) bool { return names[s.Name] }
}

// StopsFollower reports whether a follower waits for a claim.
func (m *Machine) StopsFollower(c Claim) bool {
	return c.Snapshot != nil && (c.Snapshot.Hold || c.Snapshot.Firing != nil && m.SourceOfSchedule(c.Snapshot.Firing.Schedule) != nil)
}
