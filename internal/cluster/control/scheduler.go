package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/timetable"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	scheduleEvery = 200 * time.Millisecond
	// A pin that fails can hold up all others for pinTime, so the pauses between a schedule's tries grow.
	firstRetry, longestRetry = time.Second, time.Minute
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
					l.fire(s.Name)
				})
			}
		}
	})
	firings.Wait()
}

// fire takes a schedule's snapshot if one is due, and tries until none is.
func (l *Leader) fire(name string) {
	for pause := firstRetry; ; pause = min(2*pause, longestRetry) {
		claim, err := l.dueClaim(name)
		if err == nil && claim == nil {
			return
		}
		var result meta.Result
		if err == nil {
			if result, err = l.claim(l.ctx, *claim); result.Err != nil {
				err = result.Err
			}
		}
		switch {
		case err == nil:
			l.Logger.Info("took a scheduled snapshot", "snapshot", result.Snapshot.Name, "snapshot_ts", result.Snapshot.TS.String())
			return
		case base.CodeOf(err) == base.Conflict || l.ctx.Err() != nil:
			return
		}
		l.Logger.Warn("could not take a scheduled snapshot", "schedule", name, "error", err, "retry_in", pause)
		if wait.For(l.ctx, pause) != nil {
			return
		}
	}
}

// dueClaim returns the claim for a schedule's snapshot, or nil if it has none due, or the time is not known yet.
func (l *Leader) dueClaim(name string) (*meta.Claim, error) {
	s := l.schedule(name)
	now, known := l.wallClock()
	if s == nil || !known || l.now() == 0 {
		return nil, nil
	}
	times, err := timetable.Parse(s.Cron, s.TimeZone)
	if err != nil {
		return nil, err
	}
	if due := times.Upcoming(s.Last, now); !due.After(now) {
		return new(s.Claim(due, now)), nil
	}
	return nil, nil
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

// awaitFiring waits until the snapshot that a schedule has due, if any, has been taken. Otherwise a partner
// whose own cron line has the schedule's time would get yesterday's instant. It gives up after about one try.
func (l *Leader) awaitFiring(ctx context.Context, name string) (waited time.Duration) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, pinTime+gatherMost)
	defer cancel()
	before := l.schedule(name)
	pending := func() bool {
		if s := l.schedule(name); s == nil || !s.Last.Equal(before.Last) {
			return false
		}
		_, known := l.wallClock()
		claim, _ := l.dueClaim(name) // the scheduler reports the error
		return !known || claim != nil
	}
	for before != nil && pending() {
		if wait.For(ctx, scheduleEvery/4) != nil {
			break
		}
	}
	return time.Since(began)
}

// createSchedule starts a schedule from the time on which the nodes agree.
// dateSchedule gives a new schedule the time from which it runs.
func (l *Leader) dateSchedule(s *meta.Schedule) *base.Error {
	var known bool
	if s.Created, known = l.wallClock(); !known {
		return base.Errorf(base.Unavailable, "too few nodes have told the meta leader the time")
	}
	return nil
}
