package whole

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

func TestARerunPullKeepsItsSnapshotAndSaysThatThereIsALaterOne(t *testing.T) {
	dir := t.TempDir()
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		must.Get(b.admin.CreateSchedule(ctx, client.ScheduleRequest{Name: "often", Tables: []string{"a"}, Cron: "* * * * *", LeaseSeconds: new(170.0)}))
		next := func() string {
			time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(70 * time.Second)))
			live := must.Get(b.partner.Snapshots(ctx))
			return live[len(live)-1].Name
		}
		for target, run := range map[string]func(context.Context, pull.Job) (string, error){
			"file": func(ctx context.Context, j pull.Job) (string, error) {
				result, err := j.ToFile(ctx, dir+"/copy")
				return result.Snapshot, err
			},
			"folder": func(ctx context.Context, j pull.Job) (string, error) {
				manifest, err := pull.ToFolder(ctx, dir+"/", []pull.Job{j})
				return manifest.Snapshot, err
			},
		} {
			// The pull is stopped, and run again after the schedule's next snapshot.
			rerun := func(name string) (got string, told bool) {
				stopped, stop := context.WithCancel(ctx)
				job := pull.Job{
					Client: b.partner, Request: client.ExportRequest{Table: "a", Format: "ndjson", Snapshot: name}, Container: pull.Plain,
					Notify: func(notice string) { told = told || strings.Contains(notice, "now means a later one") }, Progress: func(int64, int64) { stop() },
				}
				_, err := run(stopped, job)
				if !errors.Is(err, context.Canceled) {
					t.Errorf("the stopped pull of a %s gave %v", target, err)
				}
				next()
				got = must.Get(run(ctx, job))
				return got, told
			}
			first := next()
			got, told := rerun(first)
			must.Equal(t, "by its own name, the snapshot and notice of the "+target, []any{got, told}, []any{first, false})
			first = next()
			got, told = rerun("often")
			must.Equal(t, "by the schedule's name, the snapshot and notice of the "+target, []any{got, told}, []any{first, true})
		}
		c.check(b.admin.DeleteSchedule(ctx, "often"))
		for _, s := range must.Get(b.partner.Snapshots(ctx)) {
			c.check(b.admin.DeleteSnapshot(ctx, s.Name))
		}
		b.end()
	})
}
