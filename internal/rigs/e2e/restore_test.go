package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const privateMemo = `{"id":1,"memo":"private"}` + "\n"

func startWithMemo(t *testing.T, kind schema.Type) *localcluster.Cluster {
	cluster := startCluster(t, 1)
	c := newCaller(t, cluster)
	c.post("/v1/tables", fmt.Sprintf(`{"name":"t","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"memo","type":%q}]}`, kind)).is(201)
	c.txn(putOp("t", privateMemo)).is(200)
	return cluster
}

func TestARebuiltClusterKnowsWhichColumnsWereDropped(t *testing.T) {
	t.Parallel()
	cluster, monday := startWithMemo(t, schema.String), t.TempDir()
	tidemark(t, cluster, "backup", monday)
	tidemark(t, cluster, "tables", "alter", "t", "--drop", "memo", "--add", "memo:string")
	var later []string
	for range 2 {
		latest := t.TempDir()
		tidemark(t, cluster, "backup", latest)
		cluster, later = startCluster(t, 1), append(later, latest)
		tidemark(t, cluster, "restore", latest, "--no-keys")
		if out, err := command(t, cluster, "restore", monday, "--replace").CombinedOutput(); err == nil || !strings.Contains(string(out), "--revive-columns") {
			t.Fatalf("restoring the dropped column gave %v: %s", err, out)
		}
		tidemark(t, cluster, "restore", later[0], "--replace")
		must.Equal(t, "the rows", tidemark(t, cluster, "pull", "t", "-o", "-"), `{"id":1,"memo":null}`+"\n")
	}
	tidemark(t, cluster, "restore", monday, "--replace", "--revive-columns")
	must.Equal(t, "the rows", tidemark(t, cluster, "pull", "t", "-o", "-"), privateMemo)
}

func TestAKeyHasADroppedColumnJustWhileItsListingShowsThat(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startWithMemo(t, schema.String)
	admin := newClient(t, cluster, client.Config{})
	secret := strings.TrimSpace(tidemark(t, cluster, "keys", "create", "acme", "--role", "partner", "--tables", "t", "--columns", "id,memo"))
	tidemark(t, cluster, "snapshots", "create", "night", "--tables", "t")
	running := must.Get(newClient(t, cluster, client.Config{Key: secret}).CreateExport(ctx, client.ExportRequest{Table: "t", Snapshot: "night"}))
	want := func(dropped []string, rows string, status int) {
		t.Helper()
		must.Equal(t, "the listing", must.Get(admin.Keys(ctx))[1].Grants, []client.Grant{{Table: "t", Columns: []string{"id"}, DroppedColumns: dropped}})
		must.Equal(t, "a new export", tidemark(t, cluster, "pull", "t", "--snapshot", "night", "-o", "-", "--key", secret), rows)
		newCaller(t, cluster).get(running.URL).is(status)
	}
	tidemark(t, cluster, "tables", "alter", "t", "--drop", "memo")
	must.Get(admin.ChangeKey(ctx, "acme", client.KeyChange{Grants: must.Get(admin.Keys(ctx))[1].Grants}))
	want([]string{"memo"}, privateMemo, 200)
	tidemark(t, cluster, "keys", "update", "acme", "--tables", "t", "--columns", "id")
	want(nil, `{"id":1}`+"\n", 410)
}

func TestGrantsAtTheirLimitsAreRestored(t *testing.T) {
	t.Parallel()
	first, dir := startWithMemo(t, schema.JSON), t.TempDir()
	deep := strings.Repeat("[", schema.MaxJSONDepth) + strings.Repeat("]", schema.MaxJSONDepth)
	values := fmt.Sprintf(`["private",%s,"%s"]`, deep, strings.Repeat("<&>\u2028", 5400))
	key := newCaller(t, first).post("/v1/keys", `{"name":"acme","role":"partner","grants":[{"table":"t","where":[{"column":"memo","op":"in","value":`+values+`}]}]}`).is(201)
	tidemark(t, first, "backup", dir)
	second := startCluster(t, 1)
	tidemark(t, second, "restore", dir)
	must.Equal(t, "the values", string(must.Get(newClient(t, second, client.Config{}).Keys(t.Context()))[1].Grants[0].Where[0].Value), values)
	must.Equal(t, "the partner's rows", tidemark(t, second, "pull", "t", "-o", "-", "--key", key.text("key")), privateMemo)
}
