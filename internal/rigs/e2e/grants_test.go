package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestAGrantEndsWithItsTable(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	c := newClient(t, cluster, client.Config{})
	key, err := c.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Tables: []string{"t"}})
	noError(t, err)
	partner := newCaller(t, cluster).withKey(key.Key)
	noError(t, c.CreateTable(t.Context(), counters("t")))
	partner.get("/v1/tables/t").is(200)

	noError(t, c.DeleteTable(t.Context(), "t"))
	for _, name := range []string{"t", "other"} {
		noError(t, c.CreateTable(t.Context(), counters(name)))
		partner.get("/v1/tables/"+name).fails(403, "forbidden")
		partner.post("/v1/exports", `{"table":"`+name+`"}`).fails(403, "forbidden")
	}
	partner.get("/v1/tables").is(200).has("tables", "[]")
}

func TestAWritersTableEndsWithItsDeletionAndNoRestoreGivesItAnother(t *testing.T) {
	t.Parallel()
	first, second, dir := startCluster(t, 1), startCluster(t, 1), t.TempDir()
	c := newClient(t, first, client.Config{})
	secret := strings.TrimSpace(tidemark(t, first, "keys", "create", "app", "--role", "writer", "--tables", "t"))
	noError(t, c.CreateTable(t.Context(), counters("t")))
	newCaller(t, first).withKey(secret).get("/v1/tables/t/rows").is(200)
	noError(t, c.DeleteTable(t.Context(), "t"))
	noError(t, c.CreateTable(t.Context(), counters("t")))
	noError(t, c.CreateTable(t.Context(), counters("other")))
	tidemark(t, first, "backup", dir)
	tidemark(t, second, "restore", dir)
	for _, app := range []caller{newCaller(t, first).withKey(secret), newCaller(t, second).withKey(secret)} {
		for _, name := range []string{"t", "other"} {
			app.get("/v1/tables/"+name+"/rows").fails(403, "forbidden")
			app.txn(`{"op":"delete","table":"`+name+`","key":{"id":1}}`).fails(403, "forbidden")
		}
		app.get("/v1/tables").is(200).has("tables", "[]")
	}
	tidemark(t, second, "keys", "update", "app", "--tables", "t")
	newCaller(t, second).withKey(secret).get("/v1/tables/t/rows").is(200)
}

func TestAPartnerGetsOnlyItsGrant(t *testing.T) {
	t.Parallel()
	f, file := newEntriesFixture(t, 3000), filepath.Join(t.TempDir(), "mine.csv")
	key, _ := f.run(t, 0, withBank7("keys", "create", "acme", "--role", "partner", "--tables", "entries")...)
	key = strings.TrimSpace(key)
	admin := newCaller(t, f.cluster)
	partner := admin.withKey(key)
	if keys, _ := f.run(t, 0, "keys"); !strings.Contains(keys, "entries (memo,id,amount; bank = 7)") {
		t.Errorf("the list of keys is %q", keys)
	}
	pullAs := func(code int, args ...string) string {
		cmd := command(t, f.cluster, append([]string{"pull", "entries", "-o", file}, args...)...)
		cmd.Env = append(cmd.Env, "TIDEMARK_KEY="+key)
		out, err := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != code {
			t.Fatalf("pull %v: %v: %s", args, err, out)
		}
		return string(out)
	}

	// An admin's whole export is in the caches, at this instant and at an earlier one.
	_, err := f.client.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: "night", Tables: []string{"entries"}})
	noError(t, err)
	f.pull(t, "-o", file, "--snapshot", "night")
	pullAs(0, "--snapshot", "night", "--base", file)
	wantFile(t, file, f.ofBank7("csv"))
	f.put(t, entry{ID: 1, Bank: 6, Amount: "1.00"}, entry{ID: 2, Bank: 7, Amount: "2.00", Memo: "new"})
	pullAs(0)
	wantFile(t, file, f.ofBank7("csv"))
	pullAs(0, "--where", "id<1000")
	f.entries = f.entries[:1000]
	wantFile(t, file, f.ofBank7("csv"))

	// A hidden column gets the same answers as one that does not exist.
	for _, request := range []string{`"columns":["id","%s"]`, `"where":[{"column":"%s","op":"=","value":7}]`, `"where":[{"column":"%s","op":"is null","value":1}]`} {
		ask := func(column string) string {
			body := partner.post("/v1/exports", `{"table":"entries",`+fmt.Sprintf(request, column)+`}`).fails(400, "bad_request").body
			return strings.ReplaceAll(body, column, "X")
		}
		if bank, secret, none := ask("bank"), ask("secret"), ask("nope"); bank != none || secret != none {
			t.Errorf("hidden columns get %s and %s, and a missing one %s", bank, secret, none)
		}
	}
	if said := pullAs(1, "--where", "bank=6"); !strings.Contains(said, `unknown column "bank"`) {
		t.Errorf("pull said %q", said)
	}
	made := partner.post("/v1/exports", `{"table":"entries"}`).is(202)
	path := "/v1/exports/" + made.text("id")
	await(t, "the export to be active", func() bool { return partner.get(path).text("state") == "active" })
	answers := []answer{made, partner.get(pathOf(partner.get(path)))}
	for _, path := range []string{path, path + "/pieces", path + "/token?offset=5000", "/v1/exports", "/v1/tables", "/v1/tables/entries", "/v1/snapshots"} {
		answers = append(answers, partner.get(path).is(200))
	}
	for _, a := range answers {
		if slices.ContainsFunc([]string{"bank", "secret", "hush"}, func(hidden string) bool { return strings.Contains(a.body, hidden) }) {
			t.Errorf("%s shows what is hidden: %.500s", a.asked, a.body)
		}
	}

	for grants, want := range map[string]string{
		`"role":"partner","grants":[{"table":"entries","columns":["memo"]}]`:    `lack \"id\"`,
		`"role":"partner","grants":[{"table":"entries","columns":[]}]`:          `is empty`,
		`"role":"partner","grants":[{"table":"entries"}],"tables":["entries"]`:  `granted twice`,
		`"role":"partner","grants":[{"table":"later"}]`:                         `table_not_found`,
		`"role":"writer","grants":[{"table":"entries"}]`:                        `only a partner's key`,
		`"role":"partner","grants":[{"table":"entries","filter":[{"op":"="}]}]`: `filter`,
	} {
		if a := admin.post("/v1/keys", `{"name":"bad",`+grants+`}`); a.status/100 != 4 || !strings.Contains(a.body, want) {
			t.Errorf("%s: got %d %s", grants, a.status, a.body)
		}
	}

	partner.delete(path).is(204)
	noError(t, f.client.DeleteSnapshot(t.Context(), "night"))
	def, err := f.client.Table(t.Context(), "entries")
	noError(t, err)
	noError(t, f.client.DeleteTable(t.Context(), "entries"))
	noError(t, f.client.CreateTable(t.Context(), def))
	partner.post("/v1/exports", `{"table":"entries"}`).fails(403, "forbidden")
}

func TestAnAdminDoesNotGoOnWithAPartnersPull(t *testing.T) {
	t.Parallel()
	f, file := newEntriesFixture(t, 24_000), filepath.Join(t.TempDir(), "a.ndjson")
	key, _ := f.run(t, 0, "keys", "create", "acme", "--role", "partner", "--tables", "entries", "--where", "bank=7")
	cmd := command(t, f.cluster, "pull", "entries", "-o", file, "--limit-rate", "30kB", "--parallel", "1")
	cmd.Env = append(cmd.Env, "TIDEMARK_KEY="+strings.TrimSpace(key))
	startUntilSaved(t, cmd, file, 0)
	killPull(t, cmd, file)
	if result := f.pull(t, "-o", file); result.Rows != int64(len(f.entries)) {
		t.Errorf("the admin got %d of the table's %d rows", result.Rows, len(f.entries))
	}
}

func TestPartnersRecipesFetchAGrantedSlice(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	for tool, args := range partnersRecipes(t) {
		for _, rows := range []int{0, 1500} {
			t.Run(fmt.Sprint(tool, " ", rows), func(t *testing.T) {
				t.Parallel()
				for _, name := range []string{tool, "curl", "jq", "python3"} {
					needTool(t, name)
				}
				grant := client.Grant{Table: "ledger", Where: []client.Condition{{Column: "id", Op: "<", Value: fmt.Append(nil, rows)}}}
				key, err := f.client.CreateKey(t.Context(), client.Key{Name: fmt.Sprint(tool, rows), Role: "partner", Grants: []client.Grant{grant}})
				noError(t, err)
				cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
				cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "TIDEMARK_URL="+strings.Join(f.cluster.URLs(), ","), "TIDEMARK_KEY="+key.Key, "no_proxy=*")
				out, err := cmd.CombinedOutput()
				files, _ := filepath.Glob(filepath.Join(cmd.Dir, "*"))
				if err != nil || len(files) != 1 {
					t.Fatalf("%v, and it left %v\n%s", err, files, out)
				}
				wantFile(t, files[0], bytes.Join(f.rows[:rows], nil))
			})
		}
	}
}
