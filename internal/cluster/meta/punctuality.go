package meta

import (
	"cmp"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A schedule's snapshot is named for its time, but holds whatever was written until it could be taken. Whatever held it up, it is late if
// that was over OnTime later. No export is made from a late snapshot unless its request allows for the delay, and the export then says how late it is.

const (
	// OnTime is the longest delay of a snapshot that is not late. It leaves room for a pin under load.
	OnTime = 5 * time.Second
	// LatenessSince is the first version that refuses late snapshots.
	LatenessSince base.Version = 6
)

// delay returns how long after its scheduled time a snapshot was taken. It is zero for a user's own snapshot, whatever its name.
func (s *Snapshot) delay() time.Duration {
	schedule, due := SplitSnapshotName(s.Name)
	if schedule == "" || s.Schedule == "" && !s.Orphaned {
		return 0
	}
	return max(s.TakenAt.Sub(due), 0)
}

// Lateness returns the delay of a snapshot that is late, and zero for any other.
func (s *Snapshot) Lateness() time.Duration {
	if s.delay() <= OnTime {
		return 0
	}
	return s.delay()
}

// vetDelay refuses an export that would read a snapshot which was taken later than it allows.
func (m *Machine) vetDelay(spec *ExportSpec, s *Snapshot) *Result {
	allowed := cmp.Or(spec.MaxLate, OnTime)
	if m.Format < LatenessSince || s.delay() <= allowed {
		return nil
	}
	enough := (s.delay() + time.Second - 1).Truncate(time.Second)
	why := "so it may have writes from after its time"
	if s.Source != nil {
		why = "when its source's follower had come to that time"
	}
	return new(failure(base.SnapshotLate, `snapshot %q was taken %v late, %s: to accept that, pass --max-late %v, or "max_late_s": %d`,
		s.Name, s.delay().Round(time.Millisecond), why, enough, enough/time.Second))
}
