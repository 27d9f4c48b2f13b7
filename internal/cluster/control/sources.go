package control

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/timetable"
)

// mostMoves bounds how often a claim is tried again because its source was split or made whole meanwhile.
const mostMoves = 8

// claim grants an export or a named snapshot, pinning a new instant if it needs one.
func (l *Leader) claim(ctx context.Context, c meta.Claim) (result meta.Result, err error) {
	for range mostMoves {
		if result, err = l.claimOnce(ctx, c); !result.Moved {
			break
		}
	}
	return result, err
}

// step takes a follower's step, with the pin that it needs first and the scheduled snapshots that it leads to.
func (l *Leader) step(ctx context.Context, s *meta.Step) (resp Response, err error) {
	var hold *meta.Claim
	l.inspect(func(m *meta.Machine) { hold = m.HoldNeededBy(s) })
	if hold != nil {
		hold.WallTime = time.Now()
		if resp.Result, err = l.claim(ctx, *hold); err != nil || resp.Result.Err != nil {
			return resp, err
		}
	}
	if s.Action == meta.Commit {
		if s.TS, err = l.issue(ctx, 1); err != nil {
			return resp, err
		}
	}
	if resp.Result, err = l.propose(ctx, &meta.Command{Step: s}); err != nil || resp.Result.Err != nil {
		return resp, err
	}
	switch s.Action {
	case meta.Resume, meta.Tables:
		resp.Result, err = l.settleSource(ctx, s.Source)
	case meta.Release:
		l.requestHeartbeats()
	case meta.Commit, meta.Leap, meta.Refresh:
		for _, schedule := range l.schedulesOf(s.Source) {
			_ = l.tryFiring(ctx, schedule) // the follower sees that the snapshot is still due, and the schedule's own tries log why
		}
	default:
	}
	resp.Sources = l.sources(meta.SourceQuery{Name: s.Source, Note: s.Action == meta.Resume})
	return resp, err
}

// changeFollower applies a command that ends a follower's turns. A repeat settles the tables again, since the leader that logged the first may not have come so far.
func (l *Leader) changeFollower(ctx context.Context, c *meta.Command, source string) (meta.Result, error) {
	result, err := l.command(ctx, c)
	if err != nil || result.Err != nil {
		return result, err
	}
	if settled, err := l.settleSource(ctx, source); err != nil || settled.Err != nil {
		return settled, err
	}
	return result, nil
}

// settleSource returns once every earlier write to a source's tables either can be read, or will never commit.
func (l *Leader) settleSource(ctx context.Context, name string) (meta.Result, error) {
	var tables []base.TableID
	l.inspect(func(m *meta.Machine) {
		for _, t := range m.Catalog.Tables {
			if s := m.Catalog.Source(name); s != nil && slices.Contains(s.Tables, t.Definition.Name) {
				tables = append(tables, t.ID)
			}
		}
	})
	_, raised, err := l.raiseFloor(ctx, tables)
	switch {
	case err != nil || raised:
		return meta.Result{}, err
	default:
		return meta.Result{Err: base.Errorf(base.OutcomeUnknown, "a range of source %q does not answer, so its last writes are not settled: ask again when it is back", name)}, nil
	}
}

func (l *Leader) sources(q meta.SourceQuery) (reports []meta.SourceReport) {
	now, dated := l.now(), meta.Claim{WallTime: time.Now()}
	l.dateClaim(&dated)
	l.inspect(func(m *meta.Machine) { reports = m.Sources(q, now, dated.WallTime) })
	return reports
}

// schedulesOf returns those of a source's schedules that it may be waiting for.
func (l *Leader) schedulesOf(source string) (names []string) {
	l.inspect(func(m *meta.Machine) {
		for _, s := range m.Catalog.Schedules {
			if f := m.SourceOfSchedule(s.Name); f != nil && f.Name == source && (!s.IsAimed(f) || !s.Next.After(f.Position.Time)) {
				names = append(names, s.Name)
			}
		}
	})
	return names
}

// sourceOfSchedule returns a copy of a schedule and where its source stands, or nil if it has no source.
func (l *Leader) sourceOfSchedule(name string) (s *meta.Schedule, f *meta.Following) {
	l.inspect(func(m *meta.Machine) {
		f = m.SourceOfSchedule(name)
		if f != nil {
			s = new(*m.Catalog.Schedule(name))
		}
	})
	return s, f
}

// fireAtSource takes a schedule's snapshot if its source has stopped at its time, and tells the source where to stop next.
// That is the latest time that has passed by the wall clocks, if the source has not, so a follower that is far behind stops only a few times.
// If the source's time was ahead and has gone back, the schedule goes back too.
func (l *Leader) fireAtSource(name string) error {
	for fired := false; ; {
		s, f := l.sourceOfSchedule(name)
		now, known := l.wallClock()
		if f == nil || f.Position.LSN == 0 || !known || l.now() == 0 {
			return nil
		}
		times, err := timetable.Parse(s.Cron, s.TimeZone)
		if err != nil {
			return err
		}
		after := later(s.Last, f.Reached().Add(-time.Nanosecond))
		next := later(times.Next(after), times.Upcoming(after, now))
		// Both clocks must be short of a time, so that one which goes back wrongly ends no snapshot.
		switch unreached := times.Next(later(s.Created, later(f.Reached(), now))); {
		case s.IsBeyond(unreached) && l.canRewind():
			next = unreached
		case s.IsAimed(f) && (fired || f.Split || !f.Position.Time.Equal(*s.Next)):
			return nil
		case s.IsAimed(f):
			if err := l.takeScheduled(s, s.Next.UTC(), now); err != nil {
				return err
			}
			fired = true
			continue
		}
		_, err = l.propose(l.ctx, &meta.Command{Aim: &meta.Aim{Schedule: name, Last: s.Last, Next: next}})
		if err != nil {
			return err
		}
	}
}

func (l *Leader) canRewind() (can bool) {
	l.inspect(func(m *meta.Machine) { can = m.Format >= meta.RewindsSince })
	return can
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
