package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// pullFixture is a cluster whose table "ledger" has many ranges.
type pullFixture struct {
	cluster *localcluster.Cluster
	client  *client.Client
	rows    [][]byte // as an NDJSON export has them
}

func newPullFixture(t *testing.T, nodeFlags ...string) *pullFixture {
	t.Helper()
	return fillPullFixture(t, startCluster(t, 3, nodeFlags...))
}

func fillPullFixture(t *testing.T, cluster *localcluster.Cluster) *pullFixture {
	t.Helper()
	const rows, rowsPerRange = 12_000, 1000
	f := &pullFixture{cluster: cluster}
	f.client = newClient(t, f.cluster, client.Config{})
	noError(t, f.client.CreateTable(t.Context(), client.Table{
		Name: "ledger", PrimaryKey: []string{"id"},
		Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "memo", Type: "string"}},
	}))

	random := rand.New(rand.NewPCG(1, 2))
	var splits []json.RawMessage
	for id := range rows {
		f.rows = append(f.rows, fmt.Appendf(nil, "{\"id\":%d,\"memo\":\"invoice %x%x%x\"}\n", id, random.Uint64(), random.Uint64(), random.Uint64()))
		if id > 0 && id%rowsPerRange == 0 {
			splits = append(splits, fmt.Appendf(nil, `{"id":%d}`, id))
		}
	}
	noError(t, f.client.SplitTable(t.Context(), "ledger", splits))
	for batch := range slices.Chunk(f.rows, rowsPerRange) {
		var ops []client.Op
		for _, row := range batch {
			ops = append(ops, client.Put("ledger", row))
		}
		_, err := f.client.Commit(t.Context(), ops...)
		noError(t, err)
	}
	return f
}

func (f *pullFixture) content() []byte { return bytes.Join(f.rows, nil) }

// change rewrites a row in every range.
func (f *pullFixture) change(t *testing.T) {
	t.Helper()
	var ops []client.Op
	for id := 500; id < len(f.rows); id += 1000 {
		f.rows[id] = fmt.Appendf(nil, "{\"id\":%d,\"memo\":\"was %d bytes long, %x\"}\n", id, len(f.rows[id]), crc32.ChecksumIEEE(f.rows[id]))
		ops = append(ops, client.Put("ledger", f.rows[id]))
	}
	_, err := f.client.Commit(t.Context(), ops...)
	noError(t, err)
}

// run runs tidemark, and fails the test unless it exits with the given code.
func (f *pullFixture) run(t *testing.T, wantCode int, args ...string) (stdout, stderr string) {
	t.Helper()
	var out, errOut strings.Builder
	cmd := command(t, f.cluster, args...)
	cmd.Stdout, cmd.Stderr = &out, &errOut
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != wantCode {
		t.Fatalf("tidemark %v: %v, want exit code %d\n%s", args, err, wantCode, &errOut)
	}
	return out.String(), errOut.String()
}

// pullState is what a test needs of the state file.
type pullState struct {
	Export struct{ ID string }
	Mark   struct{ Offset int64 }
}

// startSlowPull returns a running pull once it has saved more than the given number of bytes.
func (f *pullFixture) startSlowPull(t *testing.T, file string, beyond int64, flags ...string) (*exec.Cmd, pullState) {
	t.Helper()
	cmd := command(t, f.cluster, append([]string{"pull", "ledger", "-o", file, "--limit-rate", "120kB", "--parallel", "1"}, flags...)...)
	cmd.Stderr = t.Output()
	return cmd, startUntilSaved(t, cmd, file, beyond)
}

func startUntilSaved(t *testing.T, cmd *exec.Cmd, file string, beyond int64) (state pullState) {
	t.Helper()
	noError(t, cmd.Start())
	await(t, "pull to save some progress", func() bool {
		data, _ := os.ReadFile(file + ".part.json")
		return json.Unmarshal(data, &state) == nil && state.Mark.Offset > beyond
	})
	return state
}

func killPull(t *testing.T, cmd *exec.Cmd, file string) {
	t.Helper()
	noError(t, cmd.Process.Kill())
	_ = cmd.Wait() // it reports the kill
	if _, err := os.Stat(file); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the file exists before it is whole: %v", err)
	}
}

func wantFile(t *testing.T, file string, want []byte) {
	t.Helper()
	got, err := os.ReadFile(file)
	noError(t, err)
	if strings.HasSuffix(file, ".zst") {
		got, err = zstd.DecodeTo(nil, got)
		noError(t, err)
	}
	if !bytes.Equal(got, want) {
		t.Fatalf("%s holds %d bytes that are not the table's %d", filepath.Base(file), len(got), len(want))
	}
}

func (f *pullFixture) exportState(t *testing.T, id string) string {
	t.Helper()
	export, err := f.client.Export(t.Context(), id)
	noError(t, err)
	return export.State
}

func TestPull(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)

	t.Run("goes on after kill -9 with the same instant", func(t *testing.T) {
		file, want := filepath.Join(t.TempDir(), "ledger.ndjson.zst"), f.content()
		var state pullState
		for range 3 {
			var cmd *exec.Cmd
			cmd, state = f.startSlowPull(t, file, state.Mark.Offset)
			killPull(t, cmd, file)
			f.change(t)
		}
		stdout, stderr := f.run(t, 0, "pull", "ledger", "-o", file, "--json")
		var result struct {
			ExportID    string `json:"export_id"`
			ResumedFrom int64  `json:"resumed_from"`
		}
		noError(t, json.Unmarshal([]byte(stdout), &result))
		if result.ExportID != state.Export.ID || result.ResumedFrom < state.Mark.Offset || stderr != "" {
			t.Errorf("after %+v it printed %s%s", state, stdout, stderr)
		}
		wantFile(t, file, want)
		await(t, "the export's release", func() bool { return f.exportState(t, result.ExportID) == "released" })

		f.run(t, 0, "verify", file, "--export", result.ExportID)
		noError(t, os.WriteFile(file, f.content(), 0o666))
		f.run(t, 1, "verify", file, "--export", result.ExportID)
	})

	t.Run("starts again if the last run's export has expired", func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "ledger.ndjson")
		cmd, state := f.startSlowPull(t, file, 0, "--idle", "1s")
		killPull(t, cmd, file)
		await(t, "the export to expire", func() bool { return f.exportState(t, state.Export.ID) == "expired" })
		f.change(t)
		if _, stderr := f.run(t, 0, "pull", "ledger", "-o", file); !strings.Contains(stderr, "snapshot expired") || !strings.Contains(stderr, "new export from byte 0") {
			t.Errorf("it said %q", stderr)
		}
		wantFile(t, file, f.content())
	})

	t.Run("exits with 3 if its export ends under it", func(t *testing.T) {
		cmd, state := f.startSlowPull(t, filepath.Join(t.TempDir(), "ledger.ndjson"), 0)
		noError(t, f.client.DeleteExport(t.Context(), state.Export.ID))
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 3 {
			t.Errorf("it gave %v", err)
		}
	})

	t.Run("is not idle while its reader is", func(t *testing.T) {
		cmd := command(t, f.cluster, "pull", "ledger", "-o", "-", "--idle", "1s")
		cmd.Stderr = t.Output()
		stdout, err := cmd.StdoutPipe()
		noError(t, err)
		noError(t, cmd.Start())
		first := make([]byte, 1)
		_, err = io.ReadFull(stdout, first)
		noError(t, err)
		// An export that is younger and really idle shows when the limit has had its chance to act.
		idle, err := f.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger", IdleSeconds: new(1.0)})
		noError(t, err)
		await(t, "an idle export to expire", func() bool { return f.exportState(t, idle.ID) == "expired" })
		rest, err := io.ReadAll(stdout)
		noError(t, errors.Join(err, cmd.Wait()))
		if !bytes.Equal(append(first, rest...), f.content()) {
			t.Errorf("stdout had %d bytes that are not the table", 1+len(rest))
		}
	})

	t.Run("outlives the only node that it was given", func(t *testing.T) {
		file, node := filepath.Join(t.TempDir(), "ledger.ndjson"), f.cluster.Nodes()[0]
		cmd, _ := f.startSlowPull(t, file, 0, "--url", node.URL, "--limit-rate", "300kB")
		node.Kill()
		noError(t, cmd.Wait())
		wantFile(t, file, f.content())
	})
}

func TestPullGoesOnAfterTheSecretIsChanged(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	killed, running := filepath.Join(t.TempDir(), "killed"), filepath.Join(t.TempDir(), "running")
	cmd, state := f.startSlowPull(t, killed, 0)
	killPull(t, cmd, killed)
	cmd, _ = f.startSlowPull(t, running, 0)
	publicKey := tidemark(t, f.cluster, "public-key")

	for _, node := range f.cluster.AllNodes() {
		node.Kill()
	}
	noError(t, os.WriteFile(f.cluster.SecretFile(), []byte(strings.Repeat("another secret ", 4)), 0o600))
	for _, node := range f.cluster.AllNodes() {
		noError(t, node.Start())
	}
	noError(t, f.cluster.WaitReady(t.Context()))
	want := f.content()
	f.change(t)

	if stdout, _ := f.run(t, 0, "pull", "ledger", "-o", killed, "--json"); !strings.Contains(stdout, state.Export.ID) {
		t.Errorf("it did not go on with export %s: %s", state.Export.ID, stdout)
	}
	noError(t, cmd.Wait())
	wantFile(t, killed, want)
	wantFile(t, running, want)

	parts := t.TempDir() + "/"
	f.run(t, 0, "pull", "ledger", "-o", parts, "--format", "parquet")
	f.run(t, 0, "verify", parts, "--public-key", publicKey)
}

func TestPullOutlastsAProxysOwnPages(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewUnstartedServer(nil)
	defer proxy.Close()
	public := "http://" + proxy.Listener.Addr().String()
	f := newPullFixture(t, "--public-url", public)
	node, err := url.Parse(f.cluster.URLs()[0])
	noError(t, err)

	// Each outage lasts 2 s, from a request of some kind.
	outages := []struct {
		from   string
		status int
	}{{"/v1/exports", http.StatusNotFound}, {"/pieces", http.StatusOK}, {"/download/", http.StatusOK}, {"/download/", http.StatusNotFound}}
	var mu sync.Mutex
	var status int
	var until time.Time
	passed := true // the last outage's request has got through since
	page := func(path string) (int, bool) {
		mu.Lock()
		defer mu.Unlock()
		if passed && len(outages) > 0 && strings.Contains(path, outages[0].from) {
			status, until, outages, passed = outages[0].status, time.Now().Add(2*time.Second), outages[1:], false
		}
		down := time.Now().Before(until)
		passed = passed || !down && path != "/healthz"
		return status, down
	}
	forward := httputil.NewSingleHostReverseProxy(node)
	proxy.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, down := page(r.URL.Path); down {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, "<html>Back soon.</html>")
			return
		}
		forward.ServeHTTP(w, r)
	})
	proxy.Start()

	file := filepath.Join(t.TempDir(), "ledger.ndjson")
	f.run(t, 0, "pull", "ledger", "-o", file, "--url", public, "--parallel", "1")
	wantFile(t, file, f.content())
	proxy.Close()
	if len(outages) > 0 {
		t.Errorf("the pull never met the outages %v", outages)
	}
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	f := &pullFixture{cluster: startCluster(t, 1)}
	definition := filepath.Join(t.TempDir(), "fees.json")
	noError(t, os.WriteFile(definition, []byte("\ufeff"+`{"name": "fees", "primary_key": ["id"],
		"columns": [{"name": "id", "type": "int64"}, {"name": "fee", "type": "decimal", "nullable": true}]}`), 0o666))
	says := func(code int, want string, args ...string) string {
		t.Helper()
		stdout, stderr := f.run(t, code, args...)
		if !strings.Contains(strings.Join(strings.Fields(stdout+stderr), " "), want) {
			t.Errorf("tidemark %v did not say %q:\n%s%s", args, want, stdout, stderr)
		}
		return strings.TrimSpace(stdout)
	}

	says(2, "init needs --secret-file", "init")
	says(0, f.cluster.AdminKey(), "init", "--secret-file", f.cluster.SecretFile())
	says(0, f.cluster.URLs()[0]+" storage up", "status")
	says(0, `"state": "up"`, "nodes", "--json")
	says(0, "table fees is ready", "tables", "create", definition)
	says(1, "already", "init", "--secret-file", f.cluster.SecretFile())
	says(0, "fees id 2", "tables")
	says(0, "fee decimal 2 places, nullable", "tables", "show", "fees")
	says(0, "snapshot nightly holds", "snapshots", "create", "nightly", "--tables", "fees")
	newCaller(t, f.cluster).post("/v1/tables", accountsTable("other")).is(201)
	says(1, `snapshot "nightly" exists with other tables`, "snapshots", "create", "nightly", "--tables", "fees,other")
	says(0, "nightly fees", "snapshots", "list")

	partner := says(0, "", "keys", "create", "acme", "--role", "partner", "--tables", "fees")
	says(0, "acme partner fees", "keys")
	says(1, "tidemark:", "status", "--key", partner)
	says(0, "id,fee", "pull", "fees", "-o", "-", "--format", "csv", "--snapshot", "nightly", "--key", partner)
	says(0, `"rows": 0`, "pull", "fees", "-o", filepath.Join(t.TempDir(), "fees.parquet"), "--json", "--key", partner)

	var export client.Export
	noError(t, json.Unmarshal([]byte(says(0, "", "exports", "create", "fees", "--format", "csv", "--json", "--key", partner)), &export))
	says(0, export.ID+" fees csv acme active", "exports")
	says(1, "tidemark:", "tables", "delete", "fees")
	says(0, "deleted", "exports", "delete", export.ID)
	says(0, "State released", "exports", "show", export.ID)
	req, err := http.NewRequestWithContext(t.Context(), http.MethodHead, export.URL, nil)
	noError(t, err)
	resp, err := http.DefaultClient.Do(req)
	noError(t, err)
	resp.Body.Close()
	if resp.StatusCode != http.StatusGone {
		t.Errorf("the deleted export answers %s", resp.Status)
	}

	says(0, "deleted", "snapshots", "delete", "nightly")
	says(3, "choose another", "snapshots", "create", "nightly", "--tables", "fees")
	says(3, "snapshot expired", "pull", "fees", "-o", "-", "--snapshot", "nightly")
	says(0, "deleted", "keys", "delete", "acme")
	says(0, "deleted", "tables", "delete", "fees")
	says(0, "deleted", "tables", "delete", "other")
	says(0, `"tables": []`, "tables", "--json")
}
