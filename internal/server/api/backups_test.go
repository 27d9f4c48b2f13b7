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

func (f *fakeCluster) BeginRestore(_ context.Context, _ *meta.Origin, r meta.BeginRestore) ([]meta.HiddenTable, bool, error) {
	return []meta.HiddenTable{{ID: fakeLoad, Table: meta.Table{Definition: r.Tables[0]}}}, true, nil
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
	must.Equal(t, "the tables", b.Tables, []client.BackupTable{{Definition: first}})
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
