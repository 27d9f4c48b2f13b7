package api

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/monitoring"
)

var scheduleCreated = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func (f *fakeCluster) CreateSchedule(_ context.Context, _ *meta.Origin, s meta.Schedule) (meta.Schedule, bool, error) {
	s.Created, s.Last = scheduleCreated, scheduleCreated
	f.data.Change(func(c *meta.Catalog) { c.Schedules = append(slices.Clip(c.Schedules), s) })
	return s, true, nil
}

func (f *fakeCluster) DeleteSchedule(context.Context, *meta.Origin, string) error {
	f.data.Change(func(c *meta.Catalog) { c.Schedules = nil })
	return nil
}

func TestSchedules(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for body, cause := range map[string]string{
		`{"tables":["ledger"],"cron":"0 2 * * *"}`:                               "needs a name",
		`{"name":"n","cron":"0 2 * * *"}`:                                        "at least one table",
		`{"name":"n","tables":["ledger"]}`:                                       "cron expression",
		`{"name":"n","tables":["ledger"],"cron":"0 2 * * *","time_zone":"Mars"}`: "time zone",
		`{"name":"n","tables":["ledger"],"cron":"0 2 * * *","lease_s":-1}`:       "lease_s",
	} {
		n.do("POST", "/v1/schedules", body).wantError(400, base.BadRequest, cause)
	}
	n.do("POST", "/v1/schedules", `{"name":"nightly","tables":["ledger","ledger"],"cron":"0 2 * * *","time_zone":"Europe/Berlin"}`).want(201)
	view := must.Get(n.cluster.View())
	next := time.Date(2027, 1, 6, 1, 0, 0, 0, time.UTC)
	must.Equal(t, "the list", decoded[struct{ Schedules []client.Schedule }](n.do("GET", "/v1/schedules", "")).Schedules, []client.Schedule{
		{Name: "nightly", Tables: []string{"ledger"}, Cron: "0 2 * * *", TimeZone: "Europe/Berlin", LeaseSeconds: 28800, NextAt: next, ETag: string(view.Schedules[0].ETag())},
	})
	must.Equal(t, "overdue schedules", []int64{monitoring.OverdueSchedules(view, next), monitoring.OverdueSchedules(view, next.Add(time.Hour))}, []int64{0, 1})
	n.delete("/v1/schedules/nightly").want(204)
}

func TestAPartnerSeesOnlyItsOwnTablesAndTheirSnapshots(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", otherTable).want(201)
	other := must.Get(n.cluster.View()).Table("other").ID
	n.cluster.data.Change(func(c *meta.Catalog) {
		c.Snapshots = []meta.Snapshot{
			{Name: "both", Tables: []base.TableID{exporttest.TableID, other}, TakenAt: scheduleCreated, Schedule: "nightly"},
			{Name: "secret", Tables: []base.TableID{other}},
		}
	})
	acme := n.withNewKey(`{"name":"acme","role":"partner","tables":["ledger"]}`)
	must.Equal(t, "its snapshots", decoded[struct{ Snapshots []client.Snapshot }](acme.do("GET", "/v1/snapshots", "")).Snapshots,
		[]client.Snapshot{{Name: "both", Tables: []string{"ledger"}, SnapshotTime: scheduleCreated, Schedule: "nightly", ETag: string((&meta.Snapshot{Name: "both"}).ETag())}})
	must.Equal(t, "its tables", decoded[struct{ Tables []client.Table }](acme.do("GET", "/v1/tables", "")).Tables,
		[]client.Table{decoded[client.Table](acme.do("GET", "/v1/tables/ledger", "").want(200))})
	for _, table := range []string{"other", "absent"} {
		acme.do("GET", "/v1/tables/"+table, "").wantError(403, base.Forbidden, table)
	}
}
