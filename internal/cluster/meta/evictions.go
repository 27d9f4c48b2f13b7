package meta

import "encoding/binary"

// keptEvictions is how many evicted snapshots of schedules keep their reason. An earlier one answers as if its lease had run out.
const keptEvictions = 4096

// noteEviction enters a schedule's snapshot in the ring of those that ended early by no request, and drops the records of the one whose place it takes.
func (m *Machine) noteEviction(name string) {
	place := string(binary.BigEndian.AppendUint16([]byte(evictionSpace), uint16(m.Evictions%keptEvictions)))
	if old := string(m.store.Get(place)); old != "" {
		m.store.Delete(endedSnapshotSpace + old)
		m.store.Delete(historySpace + string(subject("snapshot", old)))
	}
	m.store.Set(place, []byte(name))
	m.Evictions++
}
