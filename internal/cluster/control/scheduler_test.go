package control

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASchedulesNameNeverMeansAnEarlierNight(t *testing.T) {
	r := newLeaderRig(t)
	r.startPinning()
	r.addTable("t", 1)
	night := func(day int) time.Time { return time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC) }
	r.apply(meta.Command{CreateSchedule: &meta.Schedule{
		Name: "nightly", Tables: []string{"t"}, Cron: "@daily", TimeZone: "UTC", Lease: time.Hour, Created: night(1).Add(-time.Hour),
	}})
	ask := func(id meta.ExportID, now time.Time, load meta.Load) string {
		r.report(now, load)
		result := r.ask(exportOf(id, "t", "nightly"))
		if result.Err != nil {
			return string(result.Err.Code)
		}
		return result.Export.Snapshot
	}
	roomy, full := meta.Load{}, meta.Load{Budget: meta.Budget{Limit: 100, History: 90}}
	must.Equal(t, "before the first night", ask("a", night(1).Add(-time.Hour), roomy), string(base.SnapshotNotFound))
	must.Equal(t, "the first night", ask("a", night(1), roomy), "nightly@2030-01-01T00:00:00Z")
	must.Equal(t, "later that day", ask("b", night(1).Add(time.Hour), full), "nightly@2030-01-01T00:00:00Z")
	must.Equal(t, "while the second is refused", ask("c", night(2), full), string(base.Busy))
	must.Equal(t, "a repeat meanwhile", ask("a", night(2), full), "nightly@2030-01-01T00:00:00Z")
	must.Equal(t, "once there is room", ask("c", night(2), roomy), "nightly@2030-01-02T00:00:00Z")
	must.Equal(t, "just before the third", ask("d", night(3).Add(-time.Second/4), roomy), "nightly@2030-01-03T00:00:00Z")

	r.apply(meta.Command{EvictPin: r.lookUp([]meta.ExportID{"d"})[0].Export.TS})
	must.Equal(t, "once that has ended", ask("e", night(3).Add(time.Hour), roomy), string(base.SnapshotExpired))
	must.Equal(t, "an earlier night by its own name", codeOf(r.ask(exportOf("e", "t", "nightly@2030-01-02T00:00:00Z"))), "")
}

// With a voter away, the earliest of the others' clocks is all that most are known to have reached.
func TestAClockThatGoesBackNeitherRepeatsANightNorPassesOffAnEarlierOne(t *testing.T) {
	r := newLeaderRig(t)
	r.startPinning()
	r.addTable("t", 1)
	night := time.Date(2030, 1, 3, 0, 0, 0, 0, time.UTC)
	r.apply(meta.Command{CreateSchedule: &meta.Schedule{
		Name: "nightly", Tables: []string{"t"}, Cron: "@daily", TimeZone: "UTC", Lease: time.Hour, Created: night.AddDate(0, 0, -3),
	}})
	show := func(right, earliest time.Time) {
		r.report(right, meta.Load{})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nodes[1].wall = earliest
	}
	show(night, night)
	must.Equal(t, "the night", r.ask(exportOf("a", "t", "nightly")).Export.Snapshot, "nightly@2030-01-03T00:00:00Z")

	show(night.Add(time.Hour), night.AddDate(0, 0, -1))
	must.Do(r.tryFiring(t.Context(), "nightly"))
	must.Equal(t, "the last time while one clock is a day behind", r.schedule("nightly").Last.UTC(), night)

	next := night.AddDate(0, 0, 1)
	for _, after := range []time.Duration{-time.Second, 0, time.Minute} {
		show(next.Add(after), next.Add(-time.Minute))
		ctx, cancel := context.WithTimeout(t.Context(), scheduleEvery)
		_, refusal := r.snapshotFor(ctx, exportOf("b", "t", "nightly"))
		cancel()
		must.Equal(t, "its name while the next may be due", refusal != nil && refusal.Code == base.Unavailable, true)
	}
	must.Equal(t, "that night's own name", codeOf(r.ask(exportOf("b", "t", "nightly@2030-01-03T00:00:00Z"))), "")

	show(night.AddDate(0, 0, -1), night.AddDate(0, 0, -1))
	must.Do(r.tryFiring(t.Context(), "nightly"))
	must.Equal(t, "the last time once all clocks have been set back", r.schedule("nightly").Last.UTC(), night.AddDate(0, 0, -1))
}

func TestAnExportWaitsForTheFirstNightOfAScheduleThatIsNew(t *testing.T) {
	night := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for cron, want := range map[string]bool{"@daily": true, "* * * * *": true, "@every 10s": false} {
		created := night.Add(-10 * time.Second)
		s := &meta.Schedule{Cron: cron, TimeZone: "UTC", Created: created, Last: created}
		must.Equal(t, cron+", a second early", isAwaited(s, night, night.Add(-time.Second)), want)
		must.Equal(t, cron+", earlier", isAwaited(s, night, night.Add(-2*earlyBy)), false)
	}
}

func TestASnapshotThatWaitedForRoomIsLate(t *testing.T) {
	r := newLeaderRig(t)
	must.Do(r.Book.Transport.Raise(meta.LatenessSince))
	r.startPinning()
	r.addTable("t", 1)
	night := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	r.apply(meta.Command{CreateSchedule: &meta.Schedule{
		Name: "nightly", Tables: []string{"t"}, Cron: "@daily", TimeZone: "UTC", Lease: time.Hour, Created: night.Add(-time.Hour),
	}})
	claim := exportOf("a", "t", "nightly")
	r.report(night, meta.Load{Budget: meta.Budget{Limit: 100, History: 90}})
	must.Equal(t, "without room", codeOf(r.ask(claim)), base.Busy)
	r.report(night.Add(time.Minute), meta.Load{})
	must.Equal(t, "a minute later", codeOf(r.ask(claim)), base.SnapshotLate)
	claim.Export.MaxLate = time.Hour
	must.Equal(t, "the export's lateness", r.ask(claim).Export.Late.Truncate(time.Minute), time.Minute)
}
