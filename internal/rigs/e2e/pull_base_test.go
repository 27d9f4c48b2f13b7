package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// pullWithBase pulls the ledger, checks the file, and returns the bytes that came for it and what pull said.
func (f *pullFixture) pullWithBase(t *testing.T, file, base string) (result pull.Result, stderr string) {
	t.Helper()
	stdout, stderr := f.run(t, 0, "pull", "ledger", "-o", file, "--base", base, "--json")
	noError(t, json.Unmarshal([]byte(stdout), &result))
	wantFile(t, file, f.content())
	return result, stderr
}

func TestPullWithABase(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t), t.TempDir()
	file := filepath.Join(dir, "ledger.ndjson")
	first, said := f.pullWithBase(t, file, file)
	if said != "" {
		t.Errorf("on the first night, with no base, pull said %q", said)
	}
	wantFew := func(what string, result pull.Result, said string) {
		t.Helper()
		if result.WireBytes > first.WireBytes/10 || said != "" {
			t.Errorf("%s: %d bytes came, where a whole copy takes %d, and pull said %q", what, result.WireBytes, first.WireBytes, said)
		}
	}
	night := func(what, file string) {
		t.Helper()
		result, said := f.pullWithBase(t, file, file)
		wantFew(what, result, said)
	}
	f.change(t)
	night("after updates", file)

	last := fmt.Appendf(nil, "{\"id\":%d,\"memo\":\"new\"}\n", len(f.rows))
	_, err := f.client.Commit(t.Context(), client.Delete("ledger", []byte(`{"id":0}`)), client.Delete("ledger", []byte(`{"id":7001}`)), client.Put("ledger", last))
	noError(t, err)
	f.rows[0], f.rows[7001], f.rows = nil, nil, append(f.rows, last)
	night("after deletes and an insert", file)

	damaged := []byte(readText(t, file))
	copy(damaged[len(damaged)/3:], "\x00\n{\"id\":99999999,\"memo\":\"\"}\n")
	noError(t, os.WriteFile(file, damaged[:len(damaged)-10], 0o600))
	night("with a damaged base", file)

	compressed := file + ".zst"
	f.pullWithBase(t, compressed, compressed)
	f.change(t)
	night("compressed", compressed)
	stdout, _ := f.run(t, 0, "pull", "ledger", "-o", "-", "--base", file)
	if stdout != string(f.content()) {
		t.Error("a stream with a base does not have the table's bytes")
	}

	result, said := f.pullWithBase(t, file, compressed)
	wantFew("in another container", result, said)
	if _, said := f.pullWithBase(t, file, dir); !strings.Contains(said, "not a regular file") {
		t.Errorf("with a folder for a base, pull said %q", said)
	}

	await(t, "the table to be deleted", func() bool { return f.client.DeleteTable(t.Context(), "ledger") == nil })
	f = fillPullFixture(t, f.cluster)
	night("after the table was made again", file)
}

// wireBytesOf runs a pull of the ledger, and returns the bytes that came for it.
func (f *pullFixture) wireBytesOf(t *testing.T, args ...string) int64 {
	t.Helper()
	var result pull.Result
	stdout, _ := f.run(t, 0, append([]string{"pull", "ledger", "--json"}, args...)...)
	noError(t, json.Unmarshal([]byte(stdout), &result))
	return result.WireBytes
}

func TestPullWithAParquetBase(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t), t.TempDir()+"/"
	whole := f.wireBytesOf(t, "-o", dir+"old.parquet")
	f.run(t, 0, "pull", "ledger", "-o", dir+"lake/", "--format", "parquet")
	f.change(t)
	f.run(t, 0, "pull", "ledger", "-o", dir+"want.csv")
	for _, base := range []string{"old.parquet", "lake/ledger"} {
		for _, name := range []string{"new.ndjson", "new.csv", "new.parquet"} {
			if got := f.wireBytesOf(t, "-o", dir+name, "--base", dir+base); got > whole/10 {
				t.Errorf("%s from %s took %d bytes, where a whole copy takes %d", name, base, got, whole)
			}
		}
		wantFile(t, dir+"new.ndjson", f.content())
		wantFile(t, dir+"new.csv", []byte(readText(t, dir+"want.csv")))
	}

	sound := readText(t, dir+"old.parquet")
	for _, at := range []int{4, len(sound) / 2, len(sound) - 200, len(sound) - 8} {
		noError(t, os.WriteFile(dir+"old.parquet", []byte(sound[:at]+"\x05\xff\xff"+sound[at+3:]), 0o600))
		f.pullWithBase(t, dir+"new.ndjson", dir+"old.parquet")
	}
}

func TestPullTakesTheCopyThatItReplacesForItsBase(t *testing.T) {
	t.Parallel()
	f, file := newPullFixture(t), filepath.Join(t.TempDir(), "ledger.ndjson")
	for range 100 { // a small table always comes whole
		row := fmt.Appendf(nil, "{\"id\":%d,\"memo\":\"%s\"}\n", len(f.rows), strings.Repeat("padding ", 11_000))
		must.Get(f.client.Commit(t.Context(), client.Put("ledger", row)))
		f.rows = append(f.rows, row)
	}
	whole := f.wireBytesOf(t, "-o", file)
	f.change(t)
	// The choice goes by time, so the link must be slower than crowded cores. A whole copy would take it half a minute.
	if got := f.wireBytesOf(t, "-o", file, "--limit-rate", "10kB"); got > whole/4 {
		t.Errorf("over a slow link it took %d bytes, where a whole copy takes %d", got, whole)
	}
	wantFile(t, file, f.content())
	if got := f.wireBytesOf(t, "-o", file, "--limit-rate", "100kB", "--no-base"); got < whole/2 {
		t.Errorf("with --no-base it took %d bytes, where a whole copy takes %d", got, whole)
	}
}

func TestPullUsesTheHistoryOfItsBasesSnapshot(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t), t.TempDir()+"/"
	f.run(t, 0, "snapshots", "create", "monday", "--tables", "ledger")
	f.run(t, 0, "pull", "ledger", "-o", dir+"old", "--snapshot", "monday")
	if _, err := unix.Getxattr(dir+"old", "user.tidemark.copy", nil); err != nil {
		t.Skip("this file system keeps no extended attributes")
	}
	f.change(t)
	held := f.wireBytesOf(t, "-o", dir+"new", "--base", dir+"old")
	wantFile(t, dir+"new", f.content())
	f.run(t, 0, "snapshots", "delete", "monday")
	if compared := f.wireBytesOf(t, "-o", dir+"new", "--base", dir+"old"); held > compared*3/4 {
		t.Errorf("it took %d bytes while the snapshot was held, and %d afterwards", held, compared)
	}
	wantFile(t, dir+"new", f.content())
}

func TestPullWithABaseSurvivesItsOwnDeathAndANodes(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t), t.TempDir()
	file, base := filepath.Join(dir, "ledger.ndjson"), filepath.Join(dir, "yesterday.ndjson")
	first, _ := f.pullWithBase(t, base, base)
	f.change(t)
	want := f.content()

	cmd, state := f.startSlowPull(t, file, 0, "--base", base, "--limit-rate", "1kB")
	killPull(t, cmd, file)
	f.cluster.Nodes()[1].Kill()
	result, _ := f.pullWithBase(t, file, base)
	if result.ExportID != state.Export.ID || result.ResumedFrom == 0 || result.ResumedFrom == int64(len(want)) || result.WireBytes > first.WireBytes/4 {
		t.Errorf("the second run of export %s gave %+v; a whole copy takes %d bytes", state.Export.ID, result, first.WireBytes)
	}
}
