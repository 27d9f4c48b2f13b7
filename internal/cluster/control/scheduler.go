package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/timetable"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	scheduleEvery = 200 * time.Millisecond
	// A pin that fails can hold up all others for pinTime, so the pauses between a schedule's tries grow.
	// A refusal for lack of room costs no pin, and is tried again after firstRetry however long it lasts.
	firstRetry, longestRetry = time.Second, time.Minute
	// firingTime is how long an export waits for a schedule's snapshot, which is about one try.
	firingTime = pinTime + gatherMost
	// A partner's clock may be ahead of the cluster's by earlyBy, so an export waits for a firing that is so near.
	// That does not apply to a schedule that fires more often than oftenEvery, since a firing is then near much of the time.
	earlyBy, oftenEvery = 2 * time.Second, time.Minute
)

// runSchedules takes each schedule's snapshots until the term ends. It keeps nothing that the next leader needs.
func (l *Leader) runSchedules() {
	var firings sync.WaitGroup
	var busy sync.Map // the names of the schedules that have a goroutine
	every(l.ctx, scheduleEvery, func() {
		var schedules []meta.Schedule
		l.inspect(func(m *meta.Machine) { schedules = slices.Clone(m.Catalog.Schedules) })
		for _, s := range schedules {
			if _, taken := busy.LoadOrStore(s.Name, true); !taken {
				firings.Go(func() {
					defer busy.Delete(s.Name)
					if err := contain.Call(func() error { l.fire(s.Name); return nil }); err != nil {
						l.Logger.Error("could not take a scheduled snapshot", "schedule", s.Name, "error", err)
						_ = wait.For(l.ctx, longestRetry)
					}
				})
			}
		}
	})
	firings.Wait()
}

// fire takes a schedule's snapshot if one is due, and tries until none is.
func (l *Leader) fire(name string) {
	var warnAt time.Time
	for backoff := firstRetry; ; {
		err, pause := l.tryFiring(l.ctx, name), firstRetry
		if err == nil || l.ctx.Err() != nil {
			return
		}
		if base.CodeOf(err) != base.Busy {
			pause = backoff
		}
		if now := time.Now(); !now.Before(warnAt) {
			l.Logger.Warn("could not take a scheduled snapshot", "schedule", name, "error", err, "retry_in", pause)
			warnAt, backoff = now.Add(backoff), min(2*backoff, longestRetry)
		}
		if wait.For(l.ctx, pause) != nil {
			return
		}
	}
}

// tryFiring makes one try at the snapshot that a schedule has due, if any, or joins the try that is under way.
func (l *Leader) tryFiring(ctx context.Context, name string) error {
	tried := l.firings.DoChan(name, func() (any, error) {
		if _, f := l.sourceOfSchedule(name); f != nil {
			return nil, l.fireAtSource(name)
		}
		s, due, now, err := l.upcoming(name)
		if s == nil || now.IsZero() || due.After(now) || err != nil {
			return nil, err
		}
		return nil, l.takeScheduled(s, due, now)
	})
	select {
	case outcome := <-tried:
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeScheduled takes a schedule's snapshot for a time, unless the schedule has moved on.
func (l *Leader) takeScheduled(s *meta.Schedule, due, now time.Time) error {
	result, err := l.claim(l.ctx, s.Claim(due, now))
	switch {
	case err != nil:
		return err
	case result.Err == nil && result.Snapshot.Lateness() > 0:
		l.Logger.Warn("took a scheduled snapshot late", "snapshot", result.Snapshot.Name, "snapshot_ts", result.Snapshot.TS.String(), "late", result.Snapshot.Lateness())
	case result.Err == nil:
		l.Logger.Info("took a scheduled snapshot", "snapshot", result.Snapshot.Name, "snapshot_ts", result.Snapshot.TS.String())
	case result.Err.Code != base.Conflict:
		return result.Err
	}
	return nil
}

// upcoming returns a copy of a schedule, or nil, with the time of the next snapshot for it to take.
// Both times are zero if the time of day is not known yet.
func (l *Leader) upcoming(name string) (s *meta.Schedule, due, now time.Time, err error) {
	s = l.schedule(name)
	now, known := l.wallClock()
	latest, dated := l.dateOf(l.now(), l.voters())
	if s == nil || !known || !dated {
		return s, time.Time{}, time.Time{}, nil
	}
	// A time that has fired has passed, unless no right clock can show it. Otherwise one clock that went back would have it fire again.
	now = later(now, slices.MinFunc([]time.Time{s.Last, latest}, time.Time.Compare))
	times, err := timetable.Parse(s.Cron, s.TimeZone)
	if err == nil {
		due = times.Upcoming(s.Last, now)
	}
	return s, due, now, err
}

// schedule returns a copy of a schedule, or nil.
func (l *Leader) schedule(name string) (s *meta.Schedule) {
	l.inspect(func(m *meta.Machine) {
		if found := m.Catalog.Schedule(name); found != nil {
			s = new(*found)
		}
	})
	return s
}

// snapshotFor returns the name of the snapshot that a claim's exports mean. A schedule's name means the snapshot for its latest time,
// whether that has yet to be taken or has ended. Otherwise a partner could be given an earlier night without knowing it.
// If a schedule will give the claim a snapshot later, the refusal says when.
func (l *Leader) snapshotFor(ctx context.Context, c meta.Claim) (string, *base.Error) {
	name := c.Export.Snapshot
	var settled bool
	l.inspect(func(m *meta.Machine) {
		_, repeated := m.Granted(c.Export.ID)
		settled = repeated || m.WhyNoSnapshot(name) == nil && m.Catalog.Schedule(name) == nil
	})
	if settled {
		return name, nil
	}
	schedule, named := meta.SplitSnapshotName(name)
	ctx, cancel := context.WithTimeout(ctx, firingTime)
	defer cancel()
	var asked *meta.Schedule // as it was when the time of day was first known
	var wanted time.Time
	for {
		s, due, now, err := l.upcoming(cmp.Or(schedule, name))
		if asked == nil && s != nil && !now.IsZero() {
			asked, wanted = s, due
		}
		mayBe := now
		if latest, _ := l.dateOf(l.now(), l.voters()); schedule == "" { // a slow clock must not make the name mean the night before
			mayBe = later(now, latest)
		}
		switch {
		case s == nil || !slices.Contains(s.Tables, c.Export.Table):
			return name, nil
		case err != nil || now.IsZero():
		case isAwaited(s, due, mayBe) && (s.Last.Equal(asked.Last) || s.Last.Before(wanted)) && (schedule == "" || !named.After(due)):
			err = l.tryFiring(ctx, s.Name)
		case schedule != "":
			return snapshotAt(s, named, now, c)
		default:
			return l.latestSnapshot(s, due, now, c)
		}
		if err == nil {
			err = wait.For(ctx, scheduleEvery/4)
		}
		if err != nil {
			refusal := base.Errorf(base.Unavailable, "schedule %q has yet to take the snapshot that is due: %v", s.Name, err)
			if _, f := l.sourceOfSchedule(s.Name); f != nil && f.Position.Time.Before(due) {
				refusal.Message = fmt.Sprintf("schedule %q has yet to take the snapshot that is due, since the follower of source %q has not come to its time", s.Name, f.Name)
			} else if f != nil && f.Position.Time.After(due) {
				refusal.Message = fmt.Sprintf("schedule %q has no snapshot for %s, since source %q was being copied then: wait for the next", s.Name, due.UTC().Format(time.RFC3339), f.Name)
			}
			if cause := base.AsError(err); cause.Code == base.Busy {
				refusal.Code, refusal.RetryAfter = base.Busy, cause.RetryAfter
			}
			return "", refusal
		}
	}
}

// snapshotAt returns the name of a schedule's snapshot for a time that is not due just now. The time may be in any zone.
func snapshotAt(s *meta.Schedule, at, now time.Time, c meta.Claim) (string, *base.Error) {
	if times, err := timetable.Parse(s.Cron, s.TimeZone); err == nil && at.After(s.Created) {
		if next := times.Next(at.Add(-time.Nanosecond)); !next.Equal(at) {
			return "", base.Errorf(base.SnapshotNotFound, "schedule %q takes no snapshot at that time: the next after it is %q", s.Name, s.SnapshotName(next))
		}
	}
	if at.After(s.Last) && at.After(now) {
		return "", dueAt(base.Errorf(base.SnapshotNotFound, "there is no snapshot %q yet", s.SnapshotName(at)), s, at, now, c)
	}
	return s.SnapshotName(at), nil
}

// latestSnapshot returns the name of the snapshot for a schedule's latest time, if that is live.
func (l *Leader) latestSnapshot(s *meta.Schedule, next, now time.Time, c meta.Claim) (name string, refusal *base.Error) {
	name = s.Name
	if s.HasFired() {
		name = s.SnapshotName(s.Last)
	}
	l.inspect(func(m *meta.Machine) { refusal = m.WhyNoSnapshot(name) })
	if refusal != nil {
		return "", dueAt(refusal, s, next, now, c)
	}
	return name, nil
}

// dueAt adds to a refusal when it is worth asking again, unless the schedule lacks one of the claim's tables.
func dueAt(refusal *base.Error, s *meta.Schedule, due, now time.Time, c meta.Claim) *base.Error {
	for _, spec := range c.Exports() {
		if !slices.Contains(s.Tables, spec.Table) {
			return base.Errorf(base.BadRequest, "schedule %q does not cover table %q", s.Name, spec.Table)
		}
	}
	refusal.Message += fmt.Sprintf("; one is due at %s", due.UTC().Format(time.RFC3339))
	refusal.DueInSeconds = max(due.Sub(now).Round(time.Millisecond), time.Millisecond).Seconds()
	return refusal
}

// isAwaited reports whether an export that is asked for now must wait for a schedule's next snapshot.
func isAwaited(s *meta.Schedule, due, now time.Time) bool {
	gap := due.Sub(s.Last)
	if times, err := timetable.Parse(s.Cron, s.TimeZone); err == nil && !s.HasFired() { // Last is then only when it was created
		gap = times.Next(due).Sub(due)
	}
	return !due.After(now) || due.Sub(now) <= earlyBy && gap >= oftenEvery
}

// date sets a time to the present, by the wall clocks. A new schedule runs from then.
func (l *Leader) date(now *time.Time) *base.Error {
	var known bool
	*now, known = l.wallClock()
	if !known {
		return errUntimed
	}
	return nil
}
