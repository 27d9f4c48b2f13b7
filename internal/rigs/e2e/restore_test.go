package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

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

func TestAClusterThatIsRebuiltFromAnEarlierCommandsBackupKnowsWhichColumnsWereDropped(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	earlier := filepath.Join(newRelease("cc3de3c1", "").programs(t), "tidemark")
	cluster, monday, latest := startWithMemo(t, schema.String), t.TempDir(), t.TempDir()
	tidemark(t, cluster, "backup", monday)
	tidemark(t, cluster, "tables", "alter", "t", "--drop", "memo", "--add", "memo:string")
	backup := command(t, cluster, "backup", latest)
	backup.Path = earlier
	noError(t, backup.Run())
	for range 2 { // the doubt is handed on
		rebuilt := startCluster(t, 1)
		tidemark(t, rebuilt, "restore", latest, "--no-keys")
		if out, err := command(t, rebuilt, "restore", monday, "--replace").CombinedOutput(); err == nil || !strings.Contains(string(out), "--revive-columns") {
			t.Fatalf("restoring the dropped column gave %v: %s", err, out)
		}
		tidemark(t, rebuilt, "restore", latest, "--replace")
		latest = t.TempDir()
		tidemark(t, rebuilt, "backup", latest)
		tidemark(t, rebuilt, "restore", latest, "--replace")
		tidemark(t, rebuilt, "restore", monday, "--replace", "--revive-columns")
		if command(t, rebuilt, "restore", latest, "--replace").Run() == nil {
			t.Fatal("the later column's values went into the earlier one unasked")
		}
	}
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

func TestAClusterWithAsManyGrantsAsItMayHaveIsRestored(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	ctx, first, dir := t.Context(), startWithMemo(t, schema.String), t.TempDir()
	admin, keys := newClient(t, first, client.Config{}), 1
	var grants []client.Grant
	for i := range 25 {
		table := must.Get(admin.Table(ctx, "t"))
		table.Name = fmt.Sprint("t", i)
		must.Do(admin.CreateTable(ctx, table))
		grants = append(grants, client.Grant{Table: table.Name, Where: []client.Condition{{Column: "memo", Op: "=", Value: fmt.Appendf(nil, `"%032000d"`, i)}}})
	}
	for ; ; keys++ {
		if _, err := admin.CreateKey(ctx, client.Key{Name: fmt.Sprint(keys), Role: "partner", Grants: grants}); err != nil {
			must.Equal(t, err.Error(), strings.Contains(err.Error(), "limit of 32 MiB"), true)
			break
		}
	}
	tidemark(t, first, "backup", dir)
	tidemark(t, first, "restore", dir, "--tables", "t", "--replace")
	first.Kill()
	second := startCluster(t, 3)
	tidemark(t, second, "restore", dir)
	must.Equal(t, "the keys", len(must.Get(newClient(t, second, client.Config{}).Keys(ctx))), keys)
}

func TestAnUnfinishedRestoreCanBeListedAndEnded(t *testing.T) {
	t.Parallel()
	cluster, dir := startWithMemo(t, schema.String), t.TempDir()
	createAwkward(newCaller(t, cluster), "awkward")
	tidemark(t, cluster, "backup", dir)
	tidemark(t, cluster, "restore", dir, "--replace", "--shard", "1/2")
	list := func() []gjson.Result {
		return gjson.Get(tidemark(t, cluster, "loads", "--json"), `loads.#(restore)#.id`).Array()
	}
	must.Equal(t, "the loads", len(list()), 2)
	tidemark(t, cluster, "loads", "delete", list()[0].Str)
	must.Equal(t, "the loads at the end", len(list()), 0)
}

func TestARestoreThatFailsOnAShortDiskLeavesNothing(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	c, dir := churnOnSmallDisk(t, 100, 300), t.TempDir()
	tidemark(t, c.cluster, "backup", dir)
	c.leaveFree(smallReserve * 7 / 8)
	await(t, "pressure on the disk", func() bool { return c.status().Nodes[0].DiskPressure > 0 })
	if out, err := command(t, c.cluster, "restore", dir, "--replace", "--retry-for", "3s").CombinedOutput(); err == nil || !strings.Contains(string(out), "too full") {
		t.Fatalf("the restore gave %v: %s", err, out)
	}
	must.Equal(t, "the loads", len(must.Get(newClient(t, c.cluster, client.Config{}).Loads(t.Context()))), 0)
}

// The releases of cluster versions 4, 5 and 6 wrote these backups, of a cluster that was made for them.
func TestAReleasesBackupStillVerifiesAndRestores(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"format-4", "format-5", "format-6"} {
		t.Run(format, func(t *testing.T) { restoreGolden(t, "testdata/backups/"+format) })
	}
}

func restoreGolden(t *testing.T, golden string) {
	t.Parallel()
	const rows = `{"tenant":"<a&b>","id":-1,"at":"2026-01-05T02:00:00.000000Z","amount":"1.234","doc":{"a":[1,"&"]},"memo":"two\nlines é"}
{"tenant":"c","id":2,"at":null,"amount":null,"doc":null,"memo":null}
`
	cluster, again := startCluster(t, 1), t.TempDir()
	tidemark(t, cluster, "verify", golden)
	for _, replace := range []string{"--replace=false", "--replace"} {
		tidemark(t, cluster, "restore", golden, replace)
		must.Equal(t, "the rows", tidemark(t, cluster, "pull", "ledger", "-o", "-"), rows)
		must.Equal(t, "the empty table", tidemark(t, cluster, "pull", "empty", "-o", "-"), "")
	}
	tidemark(t, cluster, "backup", again)
	for file, path := range map[string]string{"/keys.json": `content.[keys.#(name!="admin")#,signing_key].@ugly`, "/backup.json": `content.[schedules,tables.#.definition].@ugly`} {
		settings := func(dir string) []gjson.Result { return gjson.GetBytes(must.Get(os.ReadFile(dir+file)), path).Array() }
		for i := range 2 {
			must.Equal(t, "what came back of "+file, settings(again)[i].Raw, settings(golden)[i].Raw)
		}
	}
}
