package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheCommandsDeleteByETag(t *testing.T) {
	t.Parallel()
	f := &pullFixture{cluster: startCluster(t, 1)}
	c := newCaller(t, f.cluster)
	c.post("/v1/tables", accountsTable("t")).is(201)
	c.post("/v1/keys", `{"name":"t","role":"writer"}`).is(201)
	c.post("/v1/snapshots", `{"name":"t","tables":["t"]}`).is(201)
	listed := func(kind string) (item json.RawMessage, etag string) {
		stdout, _ := f.run(t, 0, kind, "--json")
		var list map[string][]json.RawMessage
		noError(t, json.Unmarshal([]byte(stdout), &list))
		item = list[kind][len(list[kind])-1]
		return item, answer{t: t, body: string(item)}.has("name", "t").text("etag")
	}
	definition, first := listed("tables")
	f.run(t, 1, "tables", "alter", "t", "--add", "note:string", "--if-match", "other")
	f.run(t, 0, "tables", "alter", "t", "--add", "note:string", "--if-match", first)
	f.run(t, 1, "tables", "alter", "t", "--drop", "note", "--if-match", first)
	for _, kind := range []string{"keys", "snapshots", "schedules", "tables"} {
		if kind == "schedules" {
			c.post("/v1/schedules", `{"name":"t","tables":["t"],"cron":"0 0 1 1 *"}`).is(201)
		}
		for _, wrong := range []string{"", "*", "other"} {
			f.run(t, 1, kind, "delete", "t", "--if-match", wrong)
		}
		_, etag := listed(kind)
		f.run(t, 0, kind, "delete", "t", "--if-match", etag)
	}
	c.get("/v1/tables/t").fails(404, "table_not_found")

	file := filepath.Join(t.TempDir(), "t.json")
	noError(t, os.WriteFile(file, definition, 0o666))
	f.run(t, 0, "tables", "create", file)
	c.post("/v1/tables", string(definition)).is(200)
}

func TestTheExamplesOfTheHTTPInterfaceWork(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	needTool(t, "curl")
	needTool(t, "jq")
	cluster := startCluster(t, 1)
	blocks := regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllStringSubmatch(readText(t, "../../../docs/http.md"), 2)
	cmd := exec.CommandContext(t.Context(), needTool(t, "bash"), "-e", "-o", "pipefail", "-c", blocks[0][1]+blocks[1][1])
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "TIDEMARK_URL="+cluster.URLs()[0], "TIDEMARK_KEY="+cluster.AdminKey())
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	must.Equal(t, "the download", readText(t, must.Get(filepath.Glob(filepath.Join(cmd.Dir, "*.ndjson")))[0]), `{"id":7,"balance":100}`+"\n")
	newCaller(t, cluster).get("/v1/tables/ledger").fails(404, "table_not_found")
}
