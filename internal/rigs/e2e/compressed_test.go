package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPartnersRecipesResumeACompressedFile(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	f := newPullFixture(t, smallParts)
	for _, tool := range []string{"curl", "wget", "aria2c"} {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			for _, name := range []string{tool, "curl", "jq", "python3", "zstd"} {
				needTool(t, name)
			}
			create := strings.Replace(recipe(t, "Create the export"), `"ndjson"`, `"ndjson.zst"`, 1)
			cmd := exec.CommandContext(t.Context(), "sh", "-c", create+recipe(t, "Download with "+tool)+recipe(t, "A compressed file")+recipe(t, "Check and finish"))
			key, proxy := must.Get(f.client.CreateKey(t.Context(), client.Key{Name: tool, Role: "partner", Tables: []string{"ledger"}})), newFlakyProxy(t, f.cluster)
			cmd.Dir = t.TempDir()
			cmd.Env = append(os.Environ(), "TIDEMARK_URL="+f.cluster.URLs()[0], "TIDEMARK_KEY="+key.Key, "http_proxy="+proxy.URL, "no_proxy=", "NO_PROXY=")
			if out, err := cmd.CombinedOutput(); err != nil || proxy.resumes.Load() == 0 {
				t.Fatalf("%v, after resuming %d times\n%s", err, proxy.resumes.Load(), out)
			}
			wantFile(t, must.Get(filepath.Glob(cmd.Dir + "/*.ndjson"))[0], f.content())
		})
	}
}

func TestVerifyChecksACompressedExportByItsParts(t *testing.T) {
	t.Parallel()
	f, file := newPullFixture(t, smallParts), filepath.Join(t.TempDir(), "copy")
	var e client.Export
	out, _ := f.run(t, 0, "exports", "create", "ledger", "--format", "csv.zst", "--json")
	noError(t, json.Unmarshal([]byte(out), &e))
	resp, err := http.Get(e.URL)
	noError(t, err)
	defer resp.Body.Close()
	whole, parts := must.Get(io.ReadAll(resp.Body)), must.Get(f.client.PartsPage(t.Context(), e.ID, "")).Parts
	for words, content := range map[string][]byte{
		"are not those of the compressed export": slices.Concat(whole[parts[1].Offset:], whole[:parts[1].Offset]), // which has the right checksum
		"bytes, not":                             whole[:parts[1].Offset],
		"longer than the export":                 slices.Concat(whole, whole),
	} {
		noError(t, os.WriteFile(file, content, 0o600))
		f.refuses(t, 1, words, "verify", file, "--export", e.ID)
	}
	noError(t, os.WriteFile(file, whole, 0o600))
	f.run(t, 0, "verify", file, "--export", e.ID)
}
