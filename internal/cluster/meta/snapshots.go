package meta

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// maxSnapshots bounds the live named snapshots, as --max-exports bounds the exports.
const maxSnapshots = 1024

func (m *Machine) liveSnapshot(name string) *Snapshot {
	return find(m.Catalog.Snapshots, func(s Snapshot) bool { return s.Name == name })
}

// snapshot returns a live snapshot, or why there is none.
func (m *Machine) snapshot(name string) (*Snapshot, *Result) {
	name = m.ownName(name)
	if s := m.liveSnapshot(name); s != nil {
		return s, nil
	}
	if reason := m.endOfSnapshot(name); reason != "" {
		return nil, &Result{Err: base.Expired(reason)}
	}
	return nil, noSnapshot(name)
}

func noSnapshot(name string) *Result {
	return new(failure(base.SnapshotNotFound, "there is no snapshot %q", name))
}

// hidden reports whether a partner may not know of a snapshot or a schedule, because it is not known to have one of the partner's tables.
func (m *Machine) hidden(name string, from *Key) bool {
	if from == nil || from.Role != Partner {
		return false
	}
	return IsRound(name) || isHoldName(name) || !slices.ContainsFunc(m.tablesUnder(name), from.MayUse)
}

// tablesUnder returns the tables of what an export would take a name to mean, or nil if they are not on record.
func (m *Machine) tablesUnder(name string) []string {
	if s := m.Catalog.Schedule(name); s != nil {
		return s.Tables
	}
	name = m.ownName(name)
	if live := m.liveSnapshot(name); live != nil {
		return m.Catalog.tableNames(live.Tables)
	}
	if s, _ := m.scheduleThatTook(name); s != nil {
		return s.Tables
	}
	if s, due := m.scheduleOwning(name); s != nil && due.After(s.Created) { // it is yet to be taken
		return s.Tables
	}
	return m.history(subject("snapshot", name)).Tables
}

// tableNames takes tables that are pinned, and so cannot have been deleted.
func (c *Catalog) tableNames(ids []base.TableID) (names []string) {
	for _, id := range ids {
		names = append(names, c.pinnedTable(id).Definition.Name)
	}
	return names
}

// recordEnd keeps why a snapshot has ended, and its tables, which say who may be told.
// Those are named by the catalog in which it was live, since a later one may have purged them.
func (m *Machine) recordEnd(s Snapshot, liveIn *Catalog, reason base.EndReason) {
	if IsRound(s.Name) || s.Hold || s.Part {
		return
	}
	m.store.Set(endedSnapshotSpace+s.Name, []byte(reason))
	if s.Schedule != "" && reason != base.EndReleased && m.Format >= evictionsSince {
		m.noteEviction(s.Name)
	}
	if m.KeepTables {
		name := subject("snapshot", s.Name)
		h := m.history(name)
		h.Tables = liveIn.tableNames(s.Tables)
		m.setHistory(name, h)
	}
}

// endOfSnapshot returns why a snapshot that is not live has ended, or "" if there never was one.
func (m *Machine) endOfSnapshot(name string) base.EndReason {
	if reason := m.store.Get(endedSnapshotSpace + name); reason != nil {
		return base.EndReason(reason)
	}
	if s, due := m.scheduleThatTook(name); s != nil && name == s.SnapshotName(due) {
		return base.EndLease
	}
	return ""
}

func (m *Machine) vetSnapshot(spec *SnapshotSpec) ([]base.TableID, *Result) {
	if answer := cmp.Or(m.screen(spec.Origin, nil), m.supersededIn(spec.Tables, spec.Origin)); answer != nil {
		return nil, answer
	}
	refusal := m.vetSnapshotName(spec)
	if refusal != nil {
		return nil, refusal
	}
	tables, refusal := m.presentTables(spec)
	ofAll := len(spec.Tables) == 0
	if ofAll {
		tables = slices.Sorted(maps.Keys(index(m.Catalog.Tables, func(t *Table) base.TableID { return t.ID })))
	}
	switch existing := m.liveSnapshot(spec.Name); {
	case refusal != nil && (existing == nil || refusal.Err.Code != base.Unavailable): // one that exists needs no instant
		return nil, refusal
	case existing != nil && !ofAll && (len(existing.Tables) != len(slices.Compact(slices.Sorted(slices.Values(spec.Tables)))) || slices.ContainsFunc(spec.Tables, func(name string) bool { return m.tableIn(existing, name) == nil })):
		return nil, new(failure(base.AlreadyExists, "snapshot %q exists with other tables: choose another name", spec.Name))
	case existing != nil:
		return nil, &Result{Snapshot: new(*existing)}
	case len(tables) == 0:
		return nil, new(failure(base.TableNotFound, "there are no tables"))
	case len(m.Catalog.Snapshots) >= maxSnapshots && !spec.Hold:
		return nil, new(failure(base.Busy, "the cluster is at its limit of %d named snapshots", maxSnapshots))
	}
	return tables, nil
}

func (m *Machine) vetSnapshotName(spec *SnapshotSpec) *Result {
	if spec.Firing != nil {
		return m.vetFiring(spec)
	}
	if IsRound(spec.Name) {
		return m.vetRound(spec.Name)
	}
	owner, _ := m.scheduleOwning(spec.Name)
	owner = cmp.Or(owner, m.Catalog.Schedule(spec.Name))
	if owner != nil {
		return new(failure(base.AlreadyExists, "the name %q belongs to schedule %q", spec.Name, owner.Name))
	}
	if _, refusal := m.snapshot(spec.Name); refusal != nil && refusal.Err.Code != base.SnapshotNotFound {
		return refusal
	}
	if own := m.ownName(spec.Name); own != spec.Name {
		return new(failure(base.AlreadyExists, "the name %q means the snapshot %q", spec.Name, own))
	}
	return nil
}

func (m *Machine) createSnapshot(c Claim, ts base.Timestamp, tables []base.TableID, source *base.SourcePosition) Result {
	s := Snapshot{
		Name: c.Snapshot.Name, TS: ts, Tables: tables, TakenAt: c.TakenAt, Source: source, Hold: c.Snapshot.Hold,
		Deadline: m.Now.Add(c.Snapshot.Lease), ExpiresAt: c.WallTime.Add(c.Snapshot.Lease), Leeway: c.Leeway,
		Expiries: m.walls.expiries(c.WallTime, c.Leeway, c.Snapshot.Lease),
	}
	if firing := c.Snapshot.Firing; firing != nil {
		s.Schedule = firing.Schedule
		m.Catalog.Schedule(s.Schedule).Last = firing.Due
	}
	var parts []Snapshot
	if len(c.Snapshot.Tables) == 0 {
		parts = m.divide(&s)
	}
	m.Catalog.Snapshots = append(append(m.Catalog.Snapshots, s), parts...)
	m.beginCopies(&s)
	result := Result{Snapshot: &s, Created: true}
	if o := c.Snapshot.Origin; o != nil {
		m.setHistory(subject("snapshot", s.Name), History{Created: m.Now, Exists: true})
		m.noteDone(o, result, nil)
	}
	return result
}

func (m *Machine) deleteSnapshot(name string) Result {
	if m.Catalog.Schedule(name) != nil { // if the name meant the newest snapshot, a repeated request would delete another
		return failure(base.InUse, "%q is a schedule: delete the schedule, or one of its snapshots by its full name", name)
	}
	if _, refusal := m.snapshot(name); refusal != nil && refusal.Err.Code == base.SnapshotNotFound {
		return *refusal
	}
	m.endSnapshots(base.EndReleased, func(s Snapshot) bool { return s.Name == name })
	return Result{}
}

func (m *Machine) endSnapshots(reason base.EndReason, match func(Snapshot) bool) {
	if !slices.ContainsFunc(m.Catalog.Snapshots, match) {
		return
	}
	match = m.withParts(match)
	for _, s := range m.Catalog.Snapshots {
		if !match(s) {
			continue
		}
		m.forgetCopies(&s)
		if s.Schedule == "" || reason != base.EndLease {
			m.recordEnd(s, &m.Catalog, reason)
		}
	}
	m.Catalog.Snapshots = slices.DeleteFunc(m.Catalog.Snapshots, match)
	m.trimPins()
}
