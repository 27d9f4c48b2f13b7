package meta

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// maxSchedules and maxLivePerSchedule together leave a quarter of maxSnapshots for users' own snapshots.
	maxSchedules       = 32
	maxLivePerSchedule = 24
	// scheduleMark stands between a schedule's name and the time in the names of its snapshots.
	scheduleMark = "@"
)

// Schedule takes snapshots at set times. The meta leader works out those times. The state machine
// only makes sure that each is taken once, by recording it in the same command that creates its snapshot.
type Schedule struct {
	Name     string
	Tables   []string // sorted; they cannot be deleted while the schedule exists
	Cron     string
	TimeZone string
	Lease    time.Duration

	Created time.Time
	// Last is the time for which the latest snapshot was taken, or Created if there has been none.
	Last time.Time
	// Next is only for a source's schedule. If it is after Last, it is the time at which the source stops for the next snapshot.
	Next *time.Time `msg:",omitempty" since:"6"`
}

// Firing makes a claim the snapshot of a schedule.
type Firing struct {
	Schedule string
	// Due is the time that follows Last. The claim is void if Last is no longer the schedule's.
	Last, Due time.Time
}

// SetTakenAt dates a claim's instant. Readings of the voters' clocks can go back, but a schedule's snapshot is never taken before it is due.
func (c *Claim) SetTakenAt(reading time.Time) {
	c.TakenAt = reading
	if c.Snapshot != nil && c.Snapshot.Firing != nil && reading.Before(c.Snapshot.Firing.Due) {
		c.TakenAt = c.Snapshot.Firing.Due
	}
}

// HasFired reports whether the schedule has taken a snapshot.
func (s *Schedule) HasFired() bool { return !s.Last.Equal(s.Created) }

// SnapshotName returns the name of the schedule's snapshot for a time.
func (s *Schedule) SnapshotName(due time.Time) string {
	return s.Name + scheduleMark + due.UTC().Format(time.RFC3339)
}

// Claim asks for the schedule's next snapshot.
func (s *Schedule) Claim(due, now time.Time) Claim {
	firing := &Firing{Schedule: s.Name, Last: s.Last, Due: due}
	return Claim{Snapshot: &SnapshotSpec{Name: s.SnapshotName(due), Tables: s.Tables, Lease: s.Lease, Firing: firing}, WallTime: now}
}

// Schedule returns the schedule with the given name, or nil.
func (c *Catalog) Schedule(name string) *Schedule {
	return find(c.Schedules, func(s Schedule) bool { return s.Name == name })
}

// SplitSnapshotName is the inverse of [Schedule.SnapshotName]. The schedule is "" for a name of any other form.
func SplitSnapshotName(name string) (schedule string, due time.Time) {
	if i := strings.LastIndex(name, scheduleMark); i >= 0 {
		if due, err := time.Parse(time.RFC3339, name[i+len(scheduleMark):]); err == nil {
			return name[:i], due
		}
	}
	return "", time.Time{}
}

// squatter returns a live snapshot that has a name which a new schedule may come to need, or nil.
func (m *Machine) squatter(s *Schedule) *Snapshot {
	return find(m.Catalog.Snapshots, func(live Snapshot) bool {
		schedule, due := SplitSnapshotName(live.Name)
		return schedule == s.Name && due.After(s.Created)
	})
}

// scheduleOwning returns the schedule for whose snapshots a name is reserved, and the time in that name. It may return nil.
func (m *Machine) scheduleOwning(name string) (*Schedule, time.Time) {
	schedule, due := SplitSnapshotName(name)
	return m.Catalog.Schedule(schedule), due
}

func (m *Machine) createSchedule(s Schedule) Result {
	if _, refusal := m.tableIDs(s.Tables...); refusal != nil {
		return *refusal
	}
	if refusal := soleOwner(s.Tables, m.Catalog.OwnerOf); refusal != nil {
		return *refusal
	}
	switch old := m.Catalog.Schedule(s.Name); {
	case old != nil && slices.Equal(old.Tables, s.Tables) && old.Cron == s.Cron && old.TimeZone == s.TimeZone && old.Lease == s.Lease:
		return Result{Schedule: new(*old)}
	case old != nil:
		return failure(base.AlreadyExists, "schedule %q exists with other settings: delete it first", s.Name)
	case m.liveSnapshot(s.Name) != nil:
		return failure(base.AlreadyExists, "there is a live snapshot named %q: delete it, or choose another name", s.Name)
	case strings.Contains(s.Name, scheduleMark):
		return failure(base.BadRequest, "a schedule's name cannot hold %q, which is used in the names of its snapshots", scheduleMark)
	case len(m.Catalog.Schedules) >= maxSchedules:
		return failure(base.BadRequest, "the cluster is at its limit of %d schedules", maxSchedules)
	}
	s.Created = m.afterPastNights(s.Name, s.Created)
	s.Last = s.Created
	m.Catalog.Schedules = append(m.Catalog.Schedules, s)
	m.changed()
	return Result{Schedule: &s, Created: true}
}

// deleteSchedule leaves the schedule's live snapshots as ordinary ones,
// since partners may still have to export other tables from them.
func (m *Machine) deleteSchedule(name string) Result {
	if m.Catalog.Schedule(name) == nil {
		return failure(base.NotFound, "there is no schedule %q", name)
	}
	m.retire(m.Catalog.Schedule(name))
	m.Catalog.Schedules = slices.DeleteFunc(m.Catalog.Schedules, func(s Schedule) bool { return s.Name == name })
	for i := range m.Catalog.Snapshots {
		if s := &m.Catalog.Snapshots[i]; s.Schedule == name {
			s.Schedule, s.Orphaned = "", m.Format >= LatenessSince
		}
	}
	m.changed()
	return Result{}
}

// vetFiring refuses a schedule's claim that has been granted already, or is for a schedule that has gone.
func (m *Machine) vetFiring(spec *SnapshotSpec) *Result {
	switch s := m.Catalog.Schedule(spec.Firing.Schedule); {
	case s == nil || !s.Last.Equal(spec.Firing.Last):
		return new(failure(base.Conflict, "schedule %q has moved on", spec.Firing.Schedule))
	case m.liveSnapshot(spec.Name) != nil:
		return new(failure(base.AlreadyExists, "there is a live snapshot named %q", spec.Name))
	}
	return nil
}

// endSurplusSnapshots cuts short the lease of each schedule's oldest snapshot, if it has too many.
func (m *Machine) endSurplusSnapshots() {
	for _, schedule := range m.Catalog.Schedules {
		if live := m.snapshotsOf(schedule.Name); len(live) > maxLivePerSchedule {
			m.endSnapshots(base.EndLease, func(s Snapshot) bool { return s.Name == live[0].Name })
		}
	}
}

// snapshotsOf returns copies of a schedule's live snapshots, oldest first.
func (m *Machine) snapshotsOf(schedule string) []Snapshot {
	return slices.DeleteFunc(slices.Clone(m.Catalog.Snapshots), func(s Snapshot) bool { return s.Schedule != schedule })
}

// snapshotToExport is [Machine.snapshot], but takes a schedule's name for its newest live snapshot.
func (m *Machine) snapshotToExport(name string) (*Snapshot, *Result) {
	s := m.Catalog.Schedule(name)
	if s == nil {
		return m.snapshot(name)
	}
	if live := m.snapshotsOf(name); len(live) > 0 {
		return &live[len(live)-1], nil
	}
	if !s.HasFired() {
		return nil, new(failure(base.SnapshotNotFound, "schedule %q has not taken its first snapshot yet", name))
	}
	return nil, &Result{Err: base.Expired(cmp.Or(m.endOfSnapshot(s.SnapshotName(s.Last)), base.EndLease))}
}

// WhyNoSnapshot returns why a name means no live snapshot to an export, or nil.
func (m *Machine) WhyNoSnapshot(name string) *base.Error {
	if _, refusal := m.snapshotToExport(name); refusal != nil {
		return refusal.Err
	}
	return nil
}
