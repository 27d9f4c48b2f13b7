package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// entriesFixture is a cluster with an export node, whose table "entries" has the rows of several banks, mixed.
type entriesFixture struct {
	pullFixture
	entries []entry
}

type entry struct {
	ID     int    `json:"id"`
	Bank   int    `json:"bank"`
	Amount string `json:"amount"`
	Memo   string `json:"memo"`
	Secret string `json:"secret"`
}

func newEntriesFixture(t *testing.T, rows int) *entriesFixture {
	t.Helper()
	f := &entriesFixture{pullFixture: pullFixture{cluster: startWatched(t, localcluster.Config{Nodes: 2, ExportNodes: 1})}}
	f.client = newClient(t, f.cluster, client.Config{})
	noError(t, f.client.CreateTable(t.Context(), client.Table{Name: "entries", PrimaryKey: []string{"id"}, Columns: []client.Column{
		{Name: "id", Type: "int64"}, {Name: "bank", Type: "int64"}, {Name: "amount", Type: "decimal"}, {Name: "memo", Type: "string"}, {Name: "secret", Type: "string"},
	}}))
	noError(t, f.client.SplitTable(t.Context(), "entries", []json.RawMessage{fmt.Appendf(nil, `{"id":%d}`, rows/3), fmt.Appendf(nil, `{"id":%d}`, rows/2)}))
	random := rand.New(rand.NewPCG(1, 2))
	for id := range rows {
		memo := strings.Repeat(fmt.Sprintf("%x", random.Uint64()), 40)
		f.entries = append(f.entries, entry{id, 6 + random.IntN(2), fmt.Sprint(random.IntN(200), ".50"), memo, fmt.Sprint("hush", random.Uint64())})
	}
	for batch := range slices.Chunk(f.entries, 1000) {
		f.put(t, batch...)
	}
	return f
}

func (f *entriesFixture) put(t *testing.T, entries ...entry) {
	t.Helper()
	var ops []client.Op
	for _, e := range entries {
		ops, f.entries[e.ID] = append(ops, client.Put("entries", toJSON(t, e))), e
	}
	_, err := f.client.Commit(t.Context(), ops...)
	noError(t, err)
}

// ofBank7 returns the id, amount and memo of that bank's entries.
func (f *entriesFixture) ofBank7(format string) (text []byte) {
	line := "{\"id\":%d,\"amount\":%q,\"memo\":%q}\n"
	if format == "csv" {
		text, line = []byte("id,amount,memo\n"), "%d,%s,%s\n"
	}
	for _, e := range f.entries {
		if e.Bank == 7 {
			text = fmt.Appendf(text, line, e.ID, e.Amount, e.Memo)
		}
	}
	return text
}

func (f *entriesFixture) pull(t *testing.T, args ...string) (result pull.Result) {
	t.Helper()
	stdout, _ := f.run(t, 0, append([]string{"pull", "entries", "--json"}, args...)...)
	noError(t, json.Unmarshal([]byte(stdout), &result))
	return result
}

var bank7 = []string{"--columns", "memo,id,amount", "--where", "bank=7"}

func withBank7(args ...string) []string { return slices.Concat(args, bank7) }

func TestASliceOverPlainHTTP(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 2000)
	c, want := newCaller(t, f.cluster), string(f.ofBank7("csv"))
	const request = `{"table":"entries","format":"csv","columns":["memo","id","amount"],"where":[{"column":"bank","op":"in","value":[%d]}]}`
	first := c.post("/v1/exports", fmt.Sprintf(request, 7), "Idempotency-Key", "k").is(202).has("state", "preparing").has("progress", "0")
	for _, name := range []string{`"rows"`, `"bytes"`, `"checksum"`, `"url"`} {
		if strings.Contains(first.body, name) {
			t.Errorf("an export that is preparing has %s", name)
		}
	}
	f.put(t, entry{ID: 5, Bank: 7, Amount: "1.00"}) // after the instant
	active := func(id string) (e answer) {
		await(t, "the export to be active", func() bool { e = c.get("/v1/exports/" + id).is(200); return e.text("state") == "active" })
		return e
	}
	e := active(first.text("id")).has("snapshot_ts", first.text("snapshot_ts")).has("bytes", fmt.Sprint(len(want)))
	e.has("rows", fmt.Sprint(strings.Count(want, "\n")-1)).has("where", `[{"column":"bank","op":"in","value":[7]}]`)
	c.post("/v1/exports", fmt.Sprintf(request, 7), "Idempotency-Key", "k").is(201).has("id", e.text("id"))
	for range c.urls {
		c.get(pathOf(e), "Range", "bytes=1234-").is(206).holds(want[1234:])
	}
	page := c.get(pathOf(e) + "?page_bytes=5000").is(200)
	c.get(pathOf(e) + "?resume=" + page.header.Get("Tidemark-Resume-Token")).is(200).holds(want[len(page.body):])

	empty := active(c.post("/v1/exports", fmt.Sprintf(request, 8), "Idempotency-Key", "k").is(202).text("id")).has("rows", "0")
	c.get(pathOf(empty)).is(200).holds("id,amount,memo\n")
	c.post("/v1/exports", `{"table":"entries","columns":["secret","memo","amount","bank","id"],"where":[]}`).is(201)
	for _, bad := range []string{`"columns":[]`, `"columns":["memo"]`, `"where":[{"column":"bank","op":"=","value":"7"}]`, `"where":[{"column":"nope","op":"is null"}]`} {
		c.post("/v1/exports", `{"table":"entries",`+bad+`}`).fails(400, "bad_request")
	}
}

func TestPullOfASlice(t *testing.T) {
	t.Parallel()
	f, dir := newEntriesFixture(t, 24_000), t.TempDir()
	for _, name := range []string{"a.ndjson", "a.csv", "a.csv.zst", "a.parquet"} {
		file := filepath.Join(dir, name)
		result := f.pull(t, withBank7("-o", file)...)
		f.run(t, 0, "verify", file, "--export", result.ExportID)
		if name != "a.parquet" {
			wantFile(t, file, f.ofBank7(result.Format))
		} else if result.Bytes != int64(len(f.ofBank7("ndjson"))) {
			t.Errorf("the Parquet file stands for %d bytes", result.Bytes)
		}
		none := f.pull(t, "-o", filepath.Join(dir, "none-"+name), "--where", "amount>=200", "--where", "bank in 6,7")
		f.run(t, 0, "verify", filepath.Join(dir, "none-"+name), "--export", none.ExportID)
		if none.Rows != 0 {
			t.Errorf("an empty slice has %d rows", none.Rows)
		}
	}
	if stdout, _ := f.run(t, 0, withBank7("pull", "entries", "--exec", "cat")...); stdout != string(f.ofBank7("ndjson")) {
		t.Error("a command did not get the slice")
	}
	if stdout, stderr := f.run(t, 1, "pull", "entries", "-o", "-", "--where", "bank=seven"); stdout == "" || !strings.Contains(stderr, "is not an integer") {
		t.Errorf("a bad condition left the stream %q, which passes for an empty table, or was reported as %q", stdout, stderr)
	}

	file := filepath.Join(dir, "a.ndjson")
	whole := f.pull(t, withBank7("-o", file)...)
	for id := 0; id < len(f.entries); id += 4000 {
		moved := f.entries[id]
		moved.Bank ^= 1
		f.put(t, moved)
	}
	if again := f.pull(t, withBank7("-o", file, "--base", file)...); again.WireBytes > whole.WireBytes/4 {
		t.Errorf("with a base %d bytes came, and without one %d", again.WireBytes, whole.WireBytes)
	}
	wantFile(t, file, f.ofBank7("ndjson"))

	var made client.Export
	stdout, _ := f.run(t, 0, withBank7("exports", "create", "entries", "--json")...)
	noError(t, json.Unmarshal([]byte(stdout), &made))
	if stdout, _ := f.run(t, 0, "verify", file, "--export", made.ID); !strings.Contains(stdout, "the right digests") {
		t.Errorf("verify said %q", stdout)
	}
}

func TestAKilledPullOfASliceGoesOn(t *testing.T) {
	t.Parallel()
	f, file := newEntriesFixture(t, 24_000), filepath.Join(t.TempDir(), "a.ndjson")
	want, exporter := f.ofBank7("ndjson"), f.cluster.ExportNodes()[0]
	slowPull := withBank7("pull", "entries", "-o", file, "--limit-rate", "30kB", "--parallel", "1")
	cmd := command(t, f.cluster, slowPull...)
	noError(t, cmd.Start())
	await(t, "pull to be given its export", func() bool {
		state, _ := os.ReadFile(file + ".part.json")
		return bytes.Contains(state, []byte(`"snapshot_ts"`))
	})
	killPull(t, cmd, file)
	exporter.Kill()
	f.put(t, entry{ID: 5, Bank: 7, Amount: "1.00"})

	cmd = command(t, f.cluster, slowPull...)
	state := startUntilSaved(t, cmd, file, 0)
	killPull(t, cmd, file)
	noError(t, exporter.Restart(t.Context()))
	if result := f.pull(t, withBank7("-o", file)...); result.ExportID != state.Export.ID || result.ResumedFrom == 0 {
		t.Errorf("the last run of export %s gave %+v", state.Export.ID, result)
	}
	wantFile(t, file, want)

	noError(t, os.Remove(file))
	cmd = command(t, f.cluster, slowPull...)
	startUntilSaved(t, cmd, file, 0)
	killPull(t, cmd, file)
	if state := readText(t, file+".part.json"); !strings.HasPrefix(state, `{"version":2,`) {
		t.Errorf("an earlier release would go on with this state as that of the whole table: %.100s", state)
	}
	if other := f.pull(t, "-o", file, "--columns", "memo,id,amount", "--where", "bank=8"); other.Rows != 0 {
		t.Errorf("a pull of another slice went on with the last one: %+v", other)
	}
}
