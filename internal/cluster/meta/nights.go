package meta

import (
	"encoding/binary"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A schedule's snapshot that runs out leaves no record, or a schedule would fill the store with them. The schedule
// stands for all that it has taken, from its creation to its latest time. So one that is deleted is kept in the store,
// filed under its name and that time, and the spans of one name never overlap.

func pastSchedules(name string) string { return pastScheduleSpace + name + "\x00" }

func pastScheduleKey(name string, last time.Time) string {
	return string(binary.BigEndian.AppendUint64([]byte(pastSchedules(name)), uint64(max(last.Unix(), 0))))
}

// retire keeps a schedule that is being deleted.
func (m *Machine) retire(s *Schedule) {
	if m.Format >= pastSchedulesSince && s.HasFired() {
		m.store.Set(pastScheduleKey(s.Name, s.Last), statemachine.Encode(nil, s))
	}
}

// pastSchedule returns the first deleted schedule of a name that fired in the given second or later, or nil.
func (m *Machine) pastSchedule(name string, from time.Time) *Schedule {
	var first string
	m.store.Scan(pastScheduleKey(name, from), pastSchedules(name)+"\xff", func(key, _ []byte) bool {
		first = string(key)
		return false
	})
	var s Schedule
	if first == "" || !m.load(first, &s) {
		return nil
	}
	return &s
}

// afterPastNights returns the time from which a new schedule runs. That is the present, unless the clocks have gone back past a night of its name.
func (m *Machine) afterPastNights(name string, now time.Time) time.Time {
	for {
		past := m.pastSchedule(name, now.Add(time.Second))
		if past == nil {
			return now
		}
		now = past.Last
	}
}

// scheduleThatTook returns the schedule, present or deleted, whose span has the time in a snapshot's name, and that time. It may return nil.
func (m *Machine) scheduleThatTook(snapshot string) (*Schedule, time.Time) {
	name, due := SplitSnapshotName(snapshot)
	if name == "" {
		return nil, due
	}
	for _, s := range []*Schedule{m.Catalog.Schedule(name), m.pastSchedule(name, due)} {
		if s != nil && due.After(s.Created) && !due.After(s.Last) {
			return s, due
		}
	}
	return nil, due
}

// ownName returns the name that a snapshot has, given one that a caller may use. The time in that of a schedule's snapshot may be in any zone.
func (m *Machine) ownName(name string) string {
	if name == "" || m.Format < pastSchedulesSince || m.liveSnapshot(name) != nil {
		return name
	}
	if s, due := m.scheduleThatTook(name); s != nil && m.store.Get(endedSnapshotSpace+name) == nil {
		return s.SnapshotName(due)
	}
	return name
}

// isOfSnapshot reports whether an export is of the snapshot that a caller names, or of any that a schedule of that name took.
func (e *Export) isOfSnapshot(name string) bool {
	schedule, due := SplitSnapshotName(e.Snapshot)
	named, at := SplitSnapshotName(name)
	return name == e.Snapshot || schedule != "" && (name == schedule || named == schedule && at.Equal(due))
}
