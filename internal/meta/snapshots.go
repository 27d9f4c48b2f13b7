package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// maxSnapshots bounds the named snapshots, as a flag bounds the exports.
const maxSnapshots = 1024

// snapshot returns a live snapshot, or why there is none.
func (m *Machine) snapshot(name string) (*Snapshot, *Result) {
	if s := find(m.Catalog.Snapshots, func(s Snapshot) bool { return s.Name == name }); s != nil {
		return s, nil
	}
	if reason := m.store.Get(endedSnapshotSpace + name); reason != nil {
		return nil, &Result{Err: base.Expired(base.EndReason(reason))}
	}
	return nil, new(failure(base.SnapshotNotFound, "there is no snapshot %q", name))
}

func (m *Machine) vetSnapshot(spec *SnapshotSpec) ([]base.TableID, *Result) {
	existing, refusal := m.snapshot(spec.Name)
	if existing == nil && refusal.Err.Code != base.SnapshotNotFound {
		return nil, refusal
	}
	tables, refusal := m.tableIDs(spec.Tables...)
	switch {
	case refusal != nil:
		return nil, refusal
	case existing != nil:
		return nil, &Result{Snapshot: new(*existing)}
	case len(m.Catalog.Snapshots) >= maxSnapshots:
		return nil, new(failure(base.Busy, "the cluster is at its limit of %d named snapshots", maxSnapshots))
	}
	return tables, nil
}

func (m *Machine) createSnapshot(c Claim, ts base.Timestamp, tables []base.TableID) Result {
	s := Snapshot{
		Name: c.Snapshot.Name, TS: ts, Tables: tables,
		Deadline: m.Now.Add(c.Snapshot.Lease), ExpiresAt: c.WallTime.Add(c.Snapshot.Lease),
	}
	m.Catalog.Snapshots = append(m.Catalog.Snapshots, s)
	return Result{Snapshot: &s, Created: true}
}

func (m *Machine) deleteSnapshot(name string) Result {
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
	for _, s := range m.Catalog.Snapshots {
		if match(s) {
			m.store.Set(endedSnapshotSpace+s.Name, []byte(reason))
		}
	}
	m.Catalog.Snapshots = slices.DeleteFunc(m.Catalog.Snapshots, match)
	m.trimPins()
}
