package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// smallParts makes a part of each 128 KiB of NDJSON.
const smallParts = "--split-bytes=65536"

// textOfParts returns the rows of every file in a folder, hidden ones too, as NDJSON.
func textOfParts(t *testing.T, dir string) (text string) {
	t.Helper()
	for _, entry := range must.Get(os.ReadDir(dir)) {
		data := must.Get(os.ReadFile(filepath.Join(dir, entry.Name())))
		rows, err := parquetfile.AppendPartText(t.Context(), nil, data)
		text += string(rows)
		if err != nil {
			t.Fatal(entry.Name(), err)
		}
	}
	return text
}

func (f *pullFixture) refuses(t *testing.T, code int, words string, args ...string) {
	t.Helper()
	if _, said := f.run(t, code, args...); !strings.Contains(said, words) {
		t.Errorf("tidemark %v said %q, and not %q", args, said, words)
	}
}

func TestPullReplacesAFolderOfPartsWholeAndResumes(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t, smallParts), t.TempDir()+"/lake/"
	noError(t, f.client.CreateTable(t.Context(), client.Table{Name: "empty", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	key := strings.TrimSpace(tidemark(t, f.cluster, "public-key"))
	args := []string{"pull", "empty", "ledger", "-o", dir, "--format", "parquet", "--json"}
	holds := func(want []byte) {
		t.Helper()
		must.Equal(t, "the tables are right", []bool{textOfParts(t, dir+"ledger") == string(want), textOfParts(t, dir+"empty") == ""}, []bool{true, true})
		must.Equal(t, "entries", len(must.Get(os.ReadDir(dir))), 3)
		f.run(t, 0, "verify", dir, "--public-key", key)
	}
	interrupt := func() {
		slow := command(t, f.cluster, append(args, "--limit-rate", "30kB", "--parallel", "1")...)
		noError(t, slow.Start())
		await(t, "a part", func() bool { return len(must.Get(filepath.Glob(dir+".ledger.staged/.part-*"))) > 0 })
		noError(t, slow.Process.Kill())
		_ = slow.Wait()
		f.run(t, 0, "verify", dir, "--public-key", key) // the earlier copy
		must.Equal(t, "hidden files among the parts", len(must.Get(filepath.Glob(dir+"ledger/.*"))), 0)
	}
	f.run(t, 0, args...)
	holds(f.content())

	var manifest client.FolderManifest[json.RawMessage]
	cut := t.TempDir()
	must.Do(os.CopyFS(cut, os.DirFS(dir)), os.RemoveAll(cut+"/ledger"), json.Unmarshal([]byte(readText(t, dir+"manifest.json")), &manifest))
	for count := range 2 { // the other table's entry is gone, or has been replaced by a second of this one
		manifest.Tables = slices.Repeat(manifest.Tables[:1], 1+count)
		noError(t, os.WriteFile(cut+"/manifest.json", must.Get(json.Marshal(manifest)), 0o600))
		f.refuses(t, 1, "one has been removed or added", "verify", cut, "--public-key", key)
	}

	f.change(t)
	second := f.content()
	interrupt()
	f.change(t)
	var resumed pull.Manifest
	out, said := f.run(t, 0, args...)
	noError(t, json.Unmarshal([]byte(out), &resumed))
	holds(second)
	ledger := resumed.Tables[1]
	must.Equal(t, "the resumed run", []any{said, ledger.Rows, ledger.ResumedFrom > 0, ledger.WireBytes < ledger.Bytes}, []any{"", int64(len(f.rows)), true, true})
	must.Equal(t, "its delivery is verified", must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{Table: "ledger"}))[0].Verified, true)

	interrupt()
	for _, e := range must.Get(f.client.Exports(t.Context())) {
		noError(t, f.client.DeleteExport(t.Context(), e.ID))
	}
	f.change(t)
	f.refuses(t, 0, "starting new exports", args...)
	holds(f.content())

	noError(t, os.WriteFile(dir+"ledger/part-0.parquet", []byte("mine"), 0o600))
	f.refuses(t, 1, "part-0.parquet is not one of the table's parts", args...)
	must.Equal(t, "another program's file", readText(t, dir+"ledger/part-0.parquet"), "mine")
}

func TestShardsMakeOneCopyThatVerifyChecksWithNoCluster(t *testing.T) {
	t.Parallel()
	f, shared, own := newPullFixture(t, smallParts), t.TempDir()+"/", t.TempDir()+"/"
	keyFile := filepath.Join(t.TempDir(), "cluster.pub")
	noError(t, os.WriteFile(keyFile, []byte("\ufeff"+tidemark(t, f.cluster, "public-key", "--json")), 0o600))
	tidemark(t, f.cluster, "snapshots", "create", "night", "--tables", "ledger")
	want := string(f.content())
	f.change(t)
	shard := func(dir, which string) []string {
		return []string{"pull", "ledger", "-o", dir, "--format", "parquet", "--shard", which, "--snapshot", "night"}
	}
	var machines sync.WaitGroup
	for i := range 3 {
		cmd := command(t, f.cluster, shard(shared, fmt.Sprint(i, "/3"))...)
		machines.Go(func() {
			if said, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("shard %d: %v: %s", i, err, said)
			}
		})
	}
	machines.Wait()
	must.Equal(t, "the shards have all rows", textOfParts(t, shared+"ledger") == want, true)
	if out, _ := f.run(t, 0, append(shard(shared, "1/1"), "--json")...); !strings.Contains(out, `"wire_bytes": 0`) {
		t.Errorf("a pull of what was there already gave %s", out)
	}
	f.run(t, 0, append(shard(own, "2/3"), "--own-folder")...)
	f.refuses(t, 2, "needs --snapshot", shard(own, "1/2")[:8]...)
	f.refuses(t, 2, "-o FOLDER/", shard(own+"one.parquet", "1/2")...)
	f.refuses(t, 2, "a shard is I/N", shard(own, "3/2")...)

	f.cluster.Kill()
	f.run(t, 0, "verify", own, "--public-key", keyFile, "--shard", "2/3")
	f.refuses(t, 1, "add --shard 2/3", "verify", own, "--public-key", keyFile)
	f.refuses(t, 1, "another cluster's", "verify", shared, "--public-key", strings.Repeat("0", 64))
	f.refuses(t, 2, "needs --public-key", "verify", shared)
	f.run(t, 0, "verify", shared, "--public-key", keyFile)
	for script, words := range map[string]string{
		`rm "$2"`:                 "no such file",
		`echo >> "$2"`:            "bytes, not",
		`cp "$2" ledger/more`:     "more is not one of the table's parts",
		`cp -r ledger other`:      "of no table in the manifest",
		`printf x 1<> "$2"`:       "the SHA-256 of",
		`edit 's/: 12000/: 1/'`:   "signature is wrong",
		`edit '2s/": "/": "1/'`:   "another instant",
		`echo {} > manifest.json`: "has no tables",
	} {
		altered := t.TempDir()
		noError(t, os.CopyFS(altered, os.DirFS(shared)))
		shell(t, f.cluster, []string{"DIR=" + altered}, `cd "$DIR"; set -- ledger/*; edit() { sed "$1" manifest.json > new; mv new manifest.json; }; `+script)
		f.refuses(t, 1, words, "verify", altered, "--public-key", keyFile)
	}
}
