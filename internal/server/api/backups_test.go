package api

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (f *fakeCluster) BeginRestore(_ context.Context, _ *meta.Origin, r meta.BeginRestore) (meta.Result, error) {
	return meta.Result{Loads: []meta.HiddenTable{{ID: fakeLoad, Table: meta.Table{Definition: r.Tables[0]}}}, NewCluster: true}, nil
}

func (f *fakeCluster) FinishRestore(_ context.Context, _ *meta.Origin, r meta.FinishRestore) (bool, error) {
	f.record(r)
	return true, nil
}

func (f *fakeCluster) DropsAt(context.Context, base.Timestamp) (meta.Drops, error) {
	return meta.Drops{All: []meta.Drop{{Table: "ledger", Column: "memo", ID: 7}}}, nil
}

func TestARestoreTakesTheKeysThatABackupGives(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	day := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	key := meta.Key{
		Name: "acme", Role: meta.Partner, Hash: [32]byte{1}, Tables: []string{"later"}, MaxExports: 3, MaxLease: time.Hour, ExpiresAt: day, Expired: true,
		Grants:     []meta.Grant{{Table: "ledger", Slice: schema.Slice{Columns: []string{"id"}, Where: []schema.Condition{{Column: "id", Op: "=", Value: []byte("7")}}}}},
		OldSecrets: []meta.OldSecret{{Hash: [32]byte{2}, ExpiresAt: day}},
	}
	n.cluster.data.Change(func(c *meta.Catalog) { c.Keys = append(c.Keys, key) })
	var backup client.Backup
	must.Do(json.Unmarshal(n.do("POST", "/v1/backups", `{"snapshot":"b"}`).want(200).body, &backup))
	n.do("POST", "/v1/restores", jsonText(client.RestoreRequest{ID: "r", Tables: []client.Table{backup.Tables[0].Definition}})).want(200)
	n.do("POST", "/v1/restores/finish", jsonText(client.RestoreEnd{Loads: []string{fakeLoad}, Settings: backup.Settings})).want(204)
	got := n.cluster.takeLast().(meta.FinishRestore)
	must.Equal(t, "the key", got.Keys[len(got.Keys)-1], key)
	must.Equal(t, "the signing key", got.SigningKey, must.Get(n.cluster.SigningKey(t.Context())).Seed())

	writer := n.withNewKey(`{"name":"app","role":"writer"}`)
	for _, path := range []string{"/v1/backups", "/v1/restores", "/v1/restores/finish"} {
		writer.do("POST", path, "{}").wantError(403, base.Forbidden, "role writer")
	}
}

func TestABadRestoreIsRefused(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	const table = `{"name":"t","primary_key":["id"],"columns":[{"name":"id","type":"int64"}]}`
	for _, c := range [][3]string{
		{"", `{}`, "needs a name"},
		{"", `{"id":"r","tables":[` + table + `,` + table + `]}`, "a name twice"},
		{"", `{"id":"r","tables":[{"name":"t"}]}`, "tables[0]"},
		{"/finish", `{"loads":["t~1","t~2"]}`, "two of one table"},
		{"/finish", `{"settings":{"signing_key":"AAAA"}}`, "32 bytes, not 3"},
		{"/finish", `{"settings":{"keys":[{"name":"k","role":"admin"}]}}`, `"hash" must have 32`},
		{"/finish", `{"settings":{"keys":[{"name":"k","role":"root"}]}}`, "unknown role"},
		{"/finish", `{"settings":{"schedules":[{"name":"s","tables":["t"],"cron":"x"}]}}`, "schedules[0]"},
	} {
		n.do("POST", "/v1/restores"+c[0], c[1]).wantError(400, base.BadRequest, c[2])
	}
}

func TestABackupHasGrantsOnlyBesideTheColumnsThatTheyMean(t *testing.T) {
	t.Parallel()
	first := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "x", Type: schema.Int64}}}
	newer := first
	newer.Name = "newer"
	snapshot := meta.Snapshot{Name: "b", TS: 10, Tables: []base.TableID{1}}
	catalog := meta.Catalog{
		Tables: []meta.Table{
			{ID: 1, Definition: first, Evolution: &meta.Evolution{First: first, Changes: []schema.Change{{Drop: []string{"x"}}}, Ceilings: []base.Timestamp{20}}},
			{ID: 2, Definition: newer},
		},
		Pins: []meta.Pin{{TS: 10, Ready: true, Tables: []meta.PinnedTable{{Table: 1}}}},
		Keys: []meta.Key{{Role: meta.Partner, Tables: []string{"newer", "t"}}, {Role: meta.Writer, Tables: []string{"newer"}}},
	}
	b := must.Get(describeBackup(meta.NewView(catalog), snapshot))
	must.Equal(t, "the tables", b.Tables, []client.BackupTable{{Definition: first, Checksum: client.FormatChecksum(0)}})
	must.Equal(t, "the keys' tables", [][]string{b.Settings.Keys[0].Tables, b.Settings.Keys[1].Tables}, [][]string{{"t"}, {"newer (deleted)"}})

	catalog.Keys = []meta.Key{{Role: meta.Partner, Grants: []meta.Grant{{Table: "t"}}}}
	if _, err := describeBackup(meta.NewView(catalog), snapshot); base.CodeOf(err) != base.ConditionFailed || !strings.Contains(err.Error(), `table "t"`) {
		t.Errorf("a grant beside an earlier definition gave %v", err)
	}
}

func TestAKeyThatExpiresAfterTheYear9999IsListedAndBackedUp(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, body := range [][]byte{
		n.do("POST", "/v1/keys", `{"name":"far","role":"reader","expires_at":"9999-12-31T23:59:59-05:00"}`).want(201).body,
		n.do("GET", "/v1/keys", "").want(200).body,
		n.do("POST", "/v1/backups", `{"snapshot":"b"}`).want(200).body,
	} {
		must.Equal(t, "the expiry is in "+string(body), strings.Contains(string(body), `"expires_at":"9999-12-31T23:59:59Z"`), true)
	}
}

func (f *fakeCluster) AdvanceBackup(_ context.Context, a meta.AdvanceBackup) error {
	f.data.Change(func(c *meta.Catalog) { c.Backups = []meta.Backup{a.Backup} })
	return nil
}

func (f *fakeCluster) DeleteBackup(context.Context, string) error { return nil }

func (f *fakeCluster) SettingsAt(context.Context, base.Timestamp) (*meta.Settings, error) {
	return &meta.Settings{Keys: []meta.Key{{Name: "then", Role: meta.Reader}}}, nil
}

func TestAContinuousBackupIsListedAndHasTheKeysOfItsInstant(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("PUT", "/v1/backups/b1", `{"location":"x","interval_s":10,"round":1}`).wantError(400, base.BadRequest, "finish the upgrade")
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.BackupsSince })
	n.do("PUT", "/v1/backups/b1", `{"location":"s3://b/p","interval_s":10,"round":3,"keep_round":2,"covered_at":"2001-01-01T00:00:00Z"}`).want(204)
	var list client.ContinuousBackups
	must.Do(json.Unmarshal(n.do("GET", "/v1/backups", "").want(200).body, &list))
	must.Equal(t, "the list", list.Backups, []client.ContinuousBackup{{ID: "b1", Location: "s3://b/p", IntervalSeconds: 10, Round: 3, CoveredAt: time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)}})
	metrics := string(n.do("GET", "/metrics", "").want(200).body)
	must.Equal(t, "the age is a metric", strings.Contains(metrics, `tidemark_cluster_backup_age_seconds{backup="b1",location="s3://b/p"}`), true)

	var round client.Backup
	must.Do(json.Unmarshal(n.do("POST", "/v1/backups/b1/rounds", `{"round":3}`).want(200).body, &round))
	must.Equal(t, "the snapshot and its key", []string{round.Snapshot, round.Settings.Keys[0].Name}, []string{"backup/b1/3", "then"})
	n.do("DELETE", "/v1/backups/b1", "").want(204)

	n.do("PUT", "/v1/backups/a%2Fb", `{"location":"x","interval_s":10,"round":1}`).wantError(400, base.BadRequest, "small letters")
	n.do("PUT", "/v1/backups/b", `{"location":"x","interval_s":10}`).wantError(400, base.BadRequest, "counts from 1")
	n.do("PUT", "/v1/backups/b", `{"location":"x","round":1}`).wantError(400, base.BadRequest, "interval_s")
	n.do("PUT", "/v1/backups/b", `{"location":"\n","interval_s":10,"round":1}`).wantError(400, base.BadRequest, "control character")
}
