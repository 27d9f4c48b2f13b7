package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// wantFolder checks that a folder holds just a manifest and the files that it describes, and returns the manifest.
func wantFolder(t *testing.T, dir string, files map[string]string) (m pull.Manifest) {
	t.Helper()
	noError(t, json.Unmarshal([]byte(readText(t, dir+"manifest.json")), &m))
	must.Equal(t, "entries and tables", []int{len(must.Get(os.ReadDir(dir))), len(m.Tables)}, []int{len(files) + 1, len(files)})
	for _, table := range m.Tables {
		text := readText(t, dir+table.File)
		must.Equal(t, table.File, []any{text == files[table.File], table.SHA256, table.SnapshotTS}, []any{true, fmt.Sprintf("%x", sha256.Sum256([]byte(text))), m.SnapshotTS})
	}
	return m
}

func TestPullTakesSeveralTablesAtOneInstant(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t), t.TempDir()+"/books/"
	noError(t, f.client.CreateTable(t.Context(), client.Table{Name: "nights", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	nights := ""
	nextNight := func() map[string]string {
		row := fmt.Sprintf("{\"id\":%d}\n", len(nights))
		must.Get(f.client.Commit(t.Context(), client.Put("nights", []byte(row))))
		f.change(t)
		nights += row
		return map[string]string{"ledger.ndjson": string(f.content()), "nights.ndjson": nights}
	}
	key := must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Tables: []string{"ledger", "nights"}})).Key
	args := func(more ...string) []string {
		return append([]string{"pull", "nights", "ledger", "-o", dir, "--key", key}, more...)
	}
	// interrupt kills a slow run some time after it has begun the second table.
	interrupt := func(after time.Duration, more ...string) {
		slow := command(t, f.cluster, args(append(more, "--limit-rate", "10kB")...)...)
		noError(t, slow.Start())
		await(t, "the second table", func() bool { _, err := os.Stat(dir + "ledger.ndjson.part"); return err == nil })
		time.Sleep(after)
		noError(t, slow.Process.Kill())
		_ = slow.Wait()
	}
	active := func() (ids []string) {
		for _, e := range must.Get(f.client.Exports(t.Context())) {
			if e.State == "active" {
				ids = append(ids, e.ID)
			}
		}
		return ids
	}

	first := nextNight()
	f.run(t, 0, args()...)
	old := wantFolder(t, dir, first)

	second := nextNight()
	interrupt(9*time.Second, "--idle", "6s")
	must.Equal(t, "a file while the next copy is unfinished", readText(t, dir+"nights.ndjson"), first["nights.ndjson"])
	must.Equal(t, "the manifest then", strings.Contains(readText(t, dir+"manifest.json"), old.Tables[0].ExportID), true)
	nextNight()
	_, said := f.run(t, 0, args("--base", dir)...)
	must.Equal(t, "what a resumed run says", said, "")
	must.Equal(t, "what it had of the first table", wantFolder(t, dir, second).Tables[0].ResumedFrom, int64(len(second["nights.ndjson"])))

	interrupt(0)
	noError(t, f.client.DeleteExport(t.Context(), active()[0]))
	third := nextNight()
	_, said = f.run(t, 0, args()...)
	if !strings.Contains(said, "starting new exports") {
		t.Errorf("after one export had ended, pull said %q", said)
	}
	wantFolder(t, dir, third)
	must.Equal(t, "active exports", active(), nil)

	tidemark(t, f.cluster, "schedules", "create", "often", "--tables", "ledger,nights", "--cron", "@every 4s")
	name := "often@" + time.Now().Add(6*time.Second).Truncate(4*time.Second).UTC().Format(time.RFC3339)
	f.run(t, 0, args("--snapshot", name, "--wait", "1m")...)
	must.Equal(t, "the snapshot that it waited for", wantFolder(t, dir, third).Snapshot, name)
	f.run(t, 1, args("--snapshot", "seldom", "--wait", "1h")...)
	must.Equal(t, "the snapshot after a failure", wantFolder(t, dir, third).Snapshot, name)
}
