package whole

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestALateSnapshotIsExportedOnlyOnRequestAndSaysSo(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		schedule := must.Get(b.admin.CreateSchedule(ctx, client.ScheduleRequest{Name: "close", Tables: []string{"a", "b"}, Cron: "@every 1m"}))
		due := schedule.NextAt.Add(time.Minute)
		name := func(at time.Time) string { return "close@" + at.Format(time.RFC3339) }
		before, late, after := name(schedule.NextAt), name(due), name(due.Add(time.Minute))
		export := func(req client.ExportRequest) (client.Export, error) {
			req.Table, req.Wait = "a", time.Hour
			return b.partner.CreateExport(ctx, req)
		}
		wantOnTime := func(req client.ExportRequest) {
			e := must.Get(export(req))
			must.Equal(t, "the lateness of "+req.Snapshot, e.LateSeconds, 0)
			c.check(b.partner.DeleteExport(ctx, e.ID))
		}
		wantRefused := func(reqs ...client.ExportRequest) {
			for _, req := range reqs {
				_, err := export(req)
				c.wantRefusal(err, base.SnapshotLate, late)
			}
		}
		wantOnTime(client.ExportRequest{Snapshot: before})

		time.Sleep(time.Until(due.Add(-time.Second)))
		for _, m := range c.Storage {
			m.Kill()
		}
		time.Sleep(20 * time.Second)
		c.Mend()
		wantRefused(
			client.ExportRequest{Snapshot: "close"},
			client.ExportRequest{Snapshot: late},
			client.ExportRequest{Snapshot: name(due.In(time.FixedZone("", 3600)))},
			client.ExportRequest{Snapshot: late, Since: before},
			client.ExportRequest{Snapshot: late, MaxLateSeconds: new(10.0)},
		)
		_, err := b.start(client.ExportRequest{Snapshot: "close"}, "batch", "a", "b")
		c.wantRefusal(err, base.SnapshotLate, "--max-late")

		listed := must.Get(b.partner.Snapshots(ctx))
		lateness := listed[1].LateSeconds
		must.Equal(t, "which are listed as late", []bool{listed[0].LateSeconds > 0, lateness >= 19}, []bool{false, true})
		e := must.Get(export(client.ExportRequest{Snapshot: "close", Format: "parquet", MaxLateSeconds: &lateness}))
		manifest := must.Get(must.Get(b.partner.Manifest(ctx, e.ID)).Verify(must.Get(b.partner.PublicKey(ctx))))
		c.check(b.partner.DeleteExport(ctx, e.ID))
		delivery := must.Get(b.partner.Deliveries(ctx, client.DeliveryFilter{Snapshot: late}))[0]
		must.Equal(t, "the lateness of the export, its manifest and its delivery",
			[]float64{e.LateSeconds, manifest.LateSeconds, delivery.LateSeconds}, []float64{lateness, lateness, lateness})

		idle := must.Get(export(client.ExportRequest{Snapshot: late, MaxLateSeconds: &lateness, IdleSeconds: new(2.0)}))
		time.Sleep(40 * time.Second)
		must.Equal(t, "why the export ended", must.Get(b.partner.Export(ctx, idle.ID)).Reason, "idle")
		c.check(b.partner.Download(ctx, idle, io.Discard, client.DownloadOptions{})) // under a new export, which is allowed the same delay

		wantOnTime(client.ExportRequest{Snapshot: after})
		wantRefused(client.ExportRequest{Snapshot: after, Since: late})
		wantOnTime(client.ExportRequest{Snapshot: after, Since: late, MaxLateSeconds: &lateness})

		c.check(b.admin.DeleteSchedule(ctx, "close"))
		wantRefused(client.ExportRequest{Snapshot: late})

		own := must.Get(b.admin.CreateSnapshot(ctx, client.SnapshotRequest{Name: "own@1999-01-01T00:00:00Z", Tables: []string{"a"}}))
		wantOnTime(client.ExportRequest{Snapshot: own.Name})
		for _, s := range must.Get(b.admin.Snapshots(ctx)) {
			c.check(b.admin.DeleteSnapshot(ctx, s.Name))
		}
		b.end()
	})
}
