package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestVerifyCatchesWhatTheChecksumMisses(t *testing.T) {
	t.Parallel()
	f := &pullFixture{cluster: startCluster(t, 1)}
	f.client = newClient(t, f.cluster, client.Config{})
	noError(t, f.client.CreateTable(t.Context(), client.Table{
		Name: "ledger", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "balance", Type: "int64"}},
	}))
	const first, second = `{"id":409899,"balance":481}` + "\n", `{"id":482216,"balance":807}` + "\n"
	_, err := f.client.Commit(t.Context(), client.Put("ledger", []byte(first)), client.Put("ledger", []byte(second)))
	noError(t, err)
	dir := t.TempDir()
	write := func(name, text string) string {
		noError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666))
		return filepath.Join(dir, name)
	}
	right := write("right", first+second)
	wrong := []string{write("cancelling", strings.NewReplacer("481}", "485}", "807}", "803}").Replace(first+second)), write("swapped", second+first)}
	check := func(right, wantEvidence string, against ...string) {
		t.Helper()
		stdout, stderr := f.run(t, 0, append([]string{"verify", right, "--json"}, against...)...)
		if !strings.Contains(stdout, fmt.Sprintf(`"checked_by": %q`, wantEvidence)) || stderr != "" {
			t.Errorf("verify %v said %s%s", against, stdout, stderr)
		}
		for _, file := range wrong {
			f.run(t, 1, append([]string{"verify", file}, against...)...)
		}
	}

	active, err := f.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"})
	noError(t, err)
	for _, file := range wrong {
		f.run(t, 0, "verify", file, "--checksum", active.Checksum) // so it is not the checksum that catches them
	}
	check(right, "digests", "--export", active.ID)
	noError(t, f.client.DeleteExport(t.Context(), active.ID))
	for _, file := range append(wrong, right) {
		if stdout, stderr := f.run(t, 1, "verify", file, "--export", active.ID); stdout != "" || !strings.Contains(stderr, "--checksum "+active.Checksum) {
			t.Errorf("with no digests left, verify said %q and %q", stdout, stderr)
		}
	}

	for _, name := range []string{"copy.ndjson", "copy.ndjson.zst", "copy.parquet"} {
		file := filepath.Join(dir, name)
		stdout, _ := f.run(t, 0, "pull", "ledger", "-o", file, "--json")
		var pulled struct {
			ExportID  string `json:"export_id"`
			SHA256    string `json:"sha256"`
			WireBytes int64  `json:"wire_bytes"`
		}
		noError(t, json.Unmarshal([]byte(stdout), &pulled))
		if pulled.SHA256 != fmt.Sprintf("%x", sha256.Sum256([]byte(readText(t, file)))) || pulled.WireBytes == 0 {
			t.Errorf("%s: pull said %s", name, stdout)
		}
		check(file, "sha256", "--sha256", pulled.SHA256)
		check(file, "sha256", "--export", pulled.ExportID)
		f.run(t, 0, "verify", right, "--export", pulled.ExportID)
	}
}
