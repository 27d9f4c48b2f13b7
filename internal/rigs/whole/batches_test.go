package whole

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// books has the tables a, b and c, and a partner who may export the first two.
type books struct {
	*Cluster
	admin, partner *client.Client
}

func (c *Cluster) newBooks() *books {
	ctx, b := context.Background(), &books{Cluster: c, admin: c.connect(c.key)}
	for _, name := range []string{"a", "b", "c"} {
		columns := []client.Column{{Name: "id", Type: "int64"}, {Name: "bank", Type: "int64"}, {Name: "memo", Type: "string"}}
		c.check(b.admin.CreateTable(ctx, client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: columns}))
		must.Get(b.admin.Commit(ctx, client.Put(name, []byte(`{"id":1,"bank":7,"memo":"x"}`)), client.Put(name, []byte(`{"id":2,"bank":8,"memo":"y"}`))))
	}
	b.partner = c.connect(must.Get(b.admin.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", Tables: []string{"a", "b"}, MaxExports: 3})).Key)
	return b
}

func (b *books) end() {
	ctx := context.Background()
	for _, e := range must.Get(b.admin.Exports(ctx)) {
		if e.Owner == "acme" {
			b.check(b.admin.DeleteExport(ctx, e.ID))
		}
	}
	b.admin.Close()
	b.partner.Close()
}

func (b *books) start(model client.ExportRequest, key string, tables ...string) ([]client.Export, error) {
	var reqs []client.ExportRequest
	for _, model.Table = range tables {
		reqs = append(reqs, model)
	}
	return b.partner.StartExports(context.Background(), key, reqs...)
}

// wantRefusal fails the test unless an error has a code, and some words in its message.
func (c *Cluster) wantRefusal(err error, code base.Code, words string) {
	if client.CodeOf(err) != code || !strings.Contains(err.Error(), words) {
		c.Fatalf("got %q (%v), want %q with %q", client.CodeOf(err), err, code, words)
	}
}

func TestABatchOfExportsHasOneInstantAndIsGrantedWhole(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		b := c.newBooks()
		_, err := b.start(client.ExportRequest{}, "k", "a", "c")
		c.wantRefusal(err, base.Forbidden, `exports[1]: the key "acme" may not use the table "c"`)
		_, err = b.start(client.ExportRequest{}, "k", "a", "a")
		c.wantRefusal(err, base.BadRequest, "only once")
		_, err = b.partner.StartExports(context.Background(), "k", client.ExportRequest{Table: "a"}, client.ExportRequest{Table: "b", Columns: []string{"id", "nothing"}})
		c.wantRefusal(err, base.BadRequest, "nothing")
		must.Equal(t, "the exports after refusals", len(must.Get(b.partner.Exports(context.Background()))), 0)

		first := must.Get(b.start(client.ExportRequest{}, "k", "b", "a"))
		must.Equal(t, "tables", []string{first[0].Table, first[1].Table}, []string{"b", "a"})
		must.Equal(t, "the second instant", first[1].SnapshotTS, first[0].SnapshotTS)
		c.Oracle().Kill()
		again := must.Get(b.start(client.ExportRequest{}, "k", "b", "a"))
		must.Equal(t, "a repeat", []string{again[0].ID, again[1].ID}, []string{first[0].ID, first[1].ID})
		c.Mend()

		// There is room for one more export, and not for two.
		time.AfterFunc(time.Minute, func() { c.check(b.partner.DeleteExport(context.Background(), first[0].ID)) })
		began := time.Now()
		must.Get(b.start(client.ExportRequest{}, "l", "a", "b"))
		must.Equal(t, "it waited for room", time.Since(began) >= time.Minute, true)
		b.end()
	})
}

func TestAnExportWaitsOnlyForASnapshotThatWillCome(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 1}, func(c *Cluster) {
		b := c.newBooks()
		must.Get(b.admin.CreateSchedule(context.Background(), client.ScheduleRequest{Name: "often", Tables: []string{"a"}, Cron: "@every 20s", LeaseSeconds: new(5.0)}))
		must.Get(b.admin.CreateSchedule(context.Background(), client.ScheduleRequest{Name: "hidden", Tables: []string{"c"}, Cron: "@daily"}))
		due := time.Now().Add(45 * time.Second).Truncate(20 * time.Second).UTC()
		name := func(at time.Time) string { return "often@" + at.Format(time.RFC3339) }
		ask := func(snapshot string, wait time.Duration, tables ...string) ([]client.Export, time.Duration, error) {
			began := time.Now()
			exports, err := b.start(client.ExportRequest{Snapshot: snapshot, Wait: wait}, client.NewIdempotencyKey(), tables...)
			return exports, time.Since(began).Round(time.Second), err
		}
		for snapshot, words := range map[string]string{
			"typo":                               `there is no snapshot "typo"`,
			"hidden":                             `there is no snapshot "hidden"`,
			"hidden@2100-01-01T00:00:00Z":        `there is no snapshot "hidden@2100-01-01T00:00:00Z"`,
			name(due.Add(-time.Second)):          `the next after it is "` + name(due),
			name(due.Add(-365 * 24 * time.Hour)): "there is no snapshot",
		} {
			_, took, err := ask(snapshot, time.Hour, "a")
			c.wantRefusal(err, base.SnapshotNotFound, words)
			must.Equal(t, "the wait for "+snapshot, took, 0)
		}
		_, _, err := ask(name(due), time.Hour, "a", "b")
		c.wantRefusal(err, base.BadRequest, `does not cover table "b"`)
		_, took, err := ask(name(due), 3*time.Second, "a")
		c.wantRefusal(err, base.SnapshotNotFound, "is due at "+due.Format(time.RFC3339))
		must.Equal(t, "a wait that is too short", took, 3*time.Second)

		exports, _, err := ask(name(due.In(time.FixedZone("", 3600))), time.Hour, "a")
		c.check(err)
		must.Equal(t, "the snapshot, and the delay", []any{exports[0].Snapshot, time.Since(due) < 2*time.Second}, []any{name(due), true})
		time.Sleep(10 * time.Second)
		_, _, err = ask(name(due), time.Hour, "a")
		c.wantRefusal(err, base.SnapshotExpired, "lease")
		exports, _, err = ask("often", time.Hour, "a")
		c.check(err)
		must.Equal(t, "once the latest has ended", exports[0].Snapshot, name(due.Add(20*time.Second)))
		c.check(b.admin.DeleteSchedule(context.Background(), "often"))
		b.end()
	})
}
