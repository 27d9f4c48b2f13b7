package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAScheduleGoesBackWithItsSourcesTime(t *testing.T) {
	r := newLeaderRig(t)
	must.Do(r.Book.Transport.Raise(base.LatestVersion))
	r.startPinning()
	r.addTable("t", 1)
	night := func(day int) time.Time { return time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC) }
	noon := func(day int) time.Time { return night(day).Add(12 * time.Hour) }
	r.apply(meta.Command{OpenSource: &meta.OpenSource{Name: "pg", Follower: "f", Tables: []string{"t"}, Adopt: true, Lease: time.Hour}})
	r.apply(meta.Command{CreateSchedule: &meta.Schedule{Name: "nightly", Tables: []string{"t"}, Cron: "@daily", TimeZone: "UTC", Lease: 240 * time.Hour, Created: noon(1)}})
	var steps uint64
	take := func(action meta.Action, at time.Time) {
		steps++
		position := base.Position{LSN: base.LSN(steps), Time: at}
		r.apply(meta.Command{Step: &meta.Step{Source: "pg", Turn: base.Turn{Follower: "f", Step: steps}, Action: action, Position: position}})
		must.Do(r.fireAtSource("nightly"))
	}
	restartAt := func(at time.Time) {
		take(meta.Restart, time.Time{})
		take(meta.Commit, at)
	}
	has := func(when string, due int, taken ...int) {
		t.Helper()
		var days []int
		r.inspect(func(m *meta.Machine) {
			for _, s := range m.Catalog.Snapshots {
				days = append(days, s.Source.Time.UTC().Day())
			}
		})
		must.Equal(t, "the snapshots "+when, days, taken)
		must.Equal(t, "the next day "+when, r.sources(meta.SourceQuery{Name: "pg"})[0].Due.UTC().Day(), due)
	}
	r.report(noon(1), meta.Load{})
	restartAt(noon(9))
	has("with a time that is ahead", 10)
	restartAt(noon(1))
	has("once that has gone back", 2)

	r.report(noon(2), meta.Load{})
	for day := 2; day <= 4; day++ {
		take(meta.Commit, night(day))
	}
	has("with a time that has run ahead", 5, 2, 3, 4)
	restartAt(noon(1))
	has("once that is behind the cluster's", 3, 2)
	take(meta.Commit, night(3))
	has("at the next time", 4, 2, 3)
}
