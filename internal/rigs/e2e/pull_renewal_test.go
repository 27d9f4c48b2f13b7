package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// newNightFixture has a snapshot "night", and returns the table as that holds it.
func newNightFixture(t *testing.T) (*pullFixture, []byte) {
	t.Parallel()
	f := newPullFixture(t, smallParts)
	takeSnapshotOf(t, f.client, "ledger", "night")
	night := f.content()
	f.change(t)
	return f, night
}

func (f *pullFixture) awaitEndOf(t *testing.T, id string) {
	t.Helper()
	await(t, "the export to end", func() bool { return f.exportState(t, id) == "expired" })
}

// textOf returns the rows of a copy of any kind.
func textOf(t *testing.T, path string) string {
	t.Helper()
	if strings.HasSuffix(path, "/") {
		return textOfParts(t, path)
	}
	var text strings.Builder
	file := must.Get(os.Open(path))
	defer file.Close()
	must.Get(pull.Measure(t.Context(), file, &text, pull.Wanted{}))
	return text.String()
}

func TestALaterRunGoesOnFromItsLastByteUnderANewExport(t *testing.T) {
	f, night := newNightFixture(t)
	for target, file := range map[string]string{"copy.ndjson": "", "copy.ndjson.zst": "", "copy.parquet": "", "books/": "ledger.ndjson"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			target := t.TempDir() + "/" + target
			flags := []string{"--snapshot", "night", "--idle", "2s"}
			slow := command(t, f.cluster, append([]string{"pull", "ledger", "-o", target, "--limit-rate", "60kB", "--parallel", "1"}, flags...)...)
			beyond := int64(0)
			if strings.HasSuffix(target, ".parquet") { // a table this small is one row group, so no bytes are stored before the end
				beyond = -1
			}
			saved := startUntilSaved(t, slow, target+file, beyond)
			await(t, "the state to name an export", func() bool {
				return json.Unmarshal([]byte(readText(t, target+file+".part.json")), &saved) == nil && saved.Export.ID != ""
			})
			killPull(t, slow, target+file)
			f.awaitEndOf(t, saved.Export.ID)

			out, said := f.run(t, 0, "pull", "ledger", "-o", target, "--snapshot", "night", "--json")
			var result struct {
				pull.Result
				Tables []pull.Result
			}
			noError(t, json.Unmarshal([]byte(out), &result))
			got := append(result.Tables, result.Result)[0]
			must.Equal(t, "what it said, and whether it went on under another export", []any{said, got.ResumedFrom >= saved.Mark.Offset, got.ExportID != saved.Export.ID}, []any{"", true, true})
			must.Equal(t, "the copy is the snapshot's", textOf(t, target+file) == string(night), true)
		})
	}
}

func TestBytesAreNotContinuedByAnotherFileOrOnceTheirInstantHasGone(t *testing.T) {
	f, _ := newNightFixture(t)
	grants := []client.Grant{{Table: "ledger", Where: []client.Condition{{Column: "id", Op: ">=", Value: []byte("100")}}}}
	file, key := t.TempDir()+"/copy.ndjson", must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Grants: grants}))
	interrupt := func() {
		cmd, saved := f.startSlowPull(t, file, 0, "--snapshot", "night")
		killPull(t, cmd, file)
		noError(t, f.client.DeleteExport(t.Context(), saved.Export.ID))
	}
	interrupt()
	f.refuses(t, 0, "not the same file", "pull", "ledger", "-o", file, "--snapshot", "night", "--key", key.Key)
	must.Equal(t, "the rows of the key that finished", strings.Count(readText(t, file), "\n"), len(f.rows)-100)

	file += ".zst"
	interrupt()
	noError(t, f.client.DeleteSnapshot(t.Context(), "night"))
	f.refuses(t, 3, "snapshot expired", "pull", "ledger", "-o", file, "--snapshot", "night")
	must.Equal(t, "the bytes of an instant that has gone", len(must.Get(filepath.Glob(file+".part"))), 0)
}

// A job that pulls each night's snapshot must not end with last night's because that download was broken off.
func TestAnEndedDownloadGivesWayToItsSchedulesLaterSnapshot(t *testing.T) {
	t.Parallel()
	f, file := newPullFixture(t, smallParts), t.TempDir()+"/copy.ndjson"
	must.Get(f.client.CreateSchedule(t.Context(), client.ScheduleRequest{Name: "often", Tables: []string{"ledger"}, Cron: "@every 2s", LeaseSeconds: new(600.0)}))
	awaitNext := func() {
		before := len(must.Get(f.client.Snapshots(t.Context())))
		await(t, "a snapshot", func() bool { return len(must.Get(f.client.Snapshots(t.Context()))) > before })
	}
	awaitNext()
	cmd, saved := f.startSlowPull(t, file, 0, "--snapshot", "often")
	killPull(t, cmd, file)
	noError(t, f.client.DeleteExport(t.Context(), saved.Export.ID))
	f.change(t)
	awaitNext()
	awaitNext() // the first may have begun before the change
	f.refuses(t, 0, "now means a later snapshot", "pull", "ledger", "-o", file, "--snapshot", "often")
	wantFile(t, file, f.content())
}

// A Parquet file stores nothing until a row group is full, so a run that went back to its stored bytes would fetch the same group for ever.
func TestAParquetFileOutlastsExportsThatAreShorterThanARowGroup(t *testing.T) {
	f, night := newNightFixture(t)
	file := t.TempDir() + "/copy.parquet"
	f.run(t, 0, "pull", "ledger", "-o", file, "--snapshot", "night", "--lease", "3s", "--limit-rate", "30kB", "--parallel", "1")
	must.Equal(t, "the copy is the snapshot's", textOf(t, file) == string(night), true)
	deliveries := must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{Table: "ledger"}))
	must.Equal(t, "whether it took several exports, and the last is verified", []bool{len(deliveries) > 2, deliveries[0].Verified}, []bool{true, true})
}

func TestARunOutlastsItsExportsWhileTheSnapshotLives(t *testing.T) {
	f, night := newNightFixture(t)
	for name, c := range map[string]struct{ flags, copy string }{
		"a file":              {"-o copy.ndjson", "copy.ndjson"},
		"a Parquet file":      {"-o copy.parquet", "copy.parquet"},
		"a folder":            {"-o books/ --zstd", "books/ledger.ndjson.zst"},
		"parts":               {"-o lake/ --format parquet", "lake/ledger/"},
		"a stream":            {"-o - > copy.ndjson", "copy.ndjson"},
		"a compressed stream": {"-o - --zstd > copy.zst", "copy.zst"},
		"a command":           {"--exec 'cat > copy.ndjson'", "copy.ndjson"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			// The rate makes the download take at least two leases.
			mustRun(t, f.shell(t, dir, "tidemark pull ledger --snapshot night --lease 3s --limit-rate 40kB --parallel 1 "+c.flags))
			must.Equal(t, "the copy is the snapshot's", textOf(t, dir+"/"+c.copy) == string(night), true)
		})
	}
}

func TestTheClientGoesOnUnderANewExportUnlessItsOwnWasDeleted(t *testing.T) {
	f, night := newNightFixture(t)
	ctx := t.Context()
	create := func(format string) client.Export {
		return must.Get(f.client.CreateExport(ctx, client.ExportRequest{Table: "ledger", Format: format, Snapshot: "night", IdleSeconds: new(2.0)}))
	}
	text, parts, deleted := create("ndjson"), create("parquet"), create("ndjson")
	noError(t, f.client.DeleteExport(ctx, deleted.ID))
	var got bytes.Buffer
	var reached client.Position
	stop := func(at client.Position) error { reached = at; return bytes.ErrTooLarge }
	must.Equal(t, "the first try's error", f.client.Download(ctx, text, &got, client.DownloadOptions{OnPiece: stop}), bytes.ErrTooLarge)
	f.awaitEndOf(t, text.ID)
	f.awaitEndOf(t, parts.ID)

	ended := func(e client.Export, renew client.Renewal) bool {
		return client.CodeOf(f.client.Download(ctx, e, new(bytes.Buffer), client.DownloadOptions{Renew: renew})) == client.SnapshotExpired
	}
	await(t, "every node to refuse the ended exports", func() bool { return ended(text, client.NoRenewal) && ended(deleted, nil) })
	noError(t, f.client.Download(ctx, text, &got, client.DownloadOptions{From: reached}))
	var rows []byte
	noError(t, f.client.DownloadParts(ctx, parts, client.PartsOptions{}, func(_ client.Part, data []byte) (err error) {
		rows, err = parquetfile.AppendPartText(ctx, rows, data)
		return err
	}))
	must.Equal(t, "both are the snapshot's", []bool{bytes.Equal(got.Bytes(), night), bytes.Equal(rows, night)}, []bool{true, true})
	await(t, "the new exports to be deleted", func() bool {
		return !slices.ContainsFunc(must.Get(f.client.Exports(ctx)), func(e client.Export) bool { return e.State == "active" })
	})
}

// The grant has hidden conditions, so an export that names its columns has another slice id than one that does not.
func TestAPartnersDownloadGoesOnForAsLongAsItsGrantIsTheSame(t *testing.T) {
	f, _ := newNightFixture(t)
	ctx := t.Context()
	acme := client.Key{Name: "acme", Role: "partner", Grants: []client.Grant{{Table: "ledger", Columns: []string{"id"}, Where: []client.Condition{{Column: "id", Op: ">=", Value: []byte("100")}}}}}
	newPartner := func() *client.Client {
		key := must.Get(f.client.CreateKey(ctx, acme))
		return must.Get(client.New(client.Config{URLs: f.cluster.URLs(), Key: key.Key}))
	}
	partner, req := newPartner(), client.ExportRequest{Table: "ledger", Snapshot: "night", IdleSeconds: new(2.0)}
	export := must.Get(partner.CreateExport(ctx, req))
	f.awaitEndOf(t, export.ID)
	await(t, "the nodes to refuse it", func() bool {
		return client.CodeOf(partner.Download(ctx, export, io.Discard, client.DownloadOptions{Renew: client.NoRenewal})) == client.SnapshotExpired
	})
	unnamed := export
	unnamed.SliceID = ""
	continues := func(c *client.Client) bool {
		return must.Get(c.Continues(ctx, unnamed, must.Get(c.CreateExport(ctx, req))))
	}
	noError(t, partner.Download(ctx, export, io.Discard, client.DownloadOptions{}))
	must.Equal(t, "whether its key continues it without a slice id", continues(partner), true)

	must.Get(f.client.ChangeKey(ctx, "acme", client.KeyChange{MaxExports: new(9)}))
	noError(t, partner.Download(ctx, export, io.Discard, client.DownloadOptions{}))
	must.Equal(t, "whether a changed key does", continues(partner), false)

	noError(t, f.client.DeleteKey(ctx, "acme"))
	must.Equal(t, "whether a new key of that name does", continues(newPartner()), false)
}

// Nodes of release 0.6 give no slice id, and those with another secret give another.
func TestAPullGoesOnUnderAnExportWithAnotherSliceID(t *testing.T) {
	f, night := newNightFixture(t)
	file := t.TempDir() + "/copy.ndjson"
	cmd, saved := f.startSlowPull(t, file, 0, "--snapshot", "night")
	killPull(t, cmd, file)
	noError(t, f.client.DeleteExport(t.Context(), saved.Export.ID))
	state := strings.Replace(readText(t, file+".part.json"), `"slice_id":"`, `"slice_id":"other`, 1)
	noError(t, os.WriteFile(file+".part.json", []byte(state), 0o600))
	_, said := f.run(t, 0, "pull", "ledger", "-o", file, "--snapshot", "night", "--json")
	must.Equal(t, "what it said", said, "")
	wantFile(t, file, night)
}

// Exports that run out while nothing arrives are an outage like any other, which a run outlasts for as long as --retry-for says.
func TestARunOutlastsManyExportsThatBringNothing(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"-o copy", "-o - > copy"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			const fruitless = 5
			proxy := httptest.NewUnstartedServer(nil)
			defer proxy.Close()
			// A second node could learn late that an export has ended.
			f := fillPullFixture(t, startCluster(t, 1, "--public-url=http://"+proxy.Listener.Addr().String()))
			takeSnapshotOf(t, f.client, "ledger", "night")
			night := f.content()
			var asked atomic.Int64
			node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(f.cluster.URLs()[0])))
			node.ModifyResponse = func(answer *http.Response) error { // the first exports run out before pull hears of them
				if answer.StatusCode != http.StatusCreated || asked.Add(1) > fruitless {
					return nil
				}
				body := must.Get(io.ReadAll(answer.Body))
				answer.Body = io.NopCloser(bytes.NewReader(body))
				var export client.Export
				must.Do(json.Unmarshal(body, &export))
				var err error
				for err == nil && export.State == "active" {
					time.Sleep(50 * time.Millisecond)
					export, err = f.client.Export(t.Context(), export.ID)
				}
				return err
			}
			proxy.Config.Handler = node
			proxy.Start()
			dir := t.TempDir()
			mustRun(t, f.shell(t, dir, "tidemark pull ledger --snapshot night --lease 1s --url "+proxy.URL+" "+target))
			must.Equal(t, "whether it took more exports, and the copy is the snapshot's", []bool{asked.Load() > fruitless, readText(t, dir+"/copy") == string(night)}, []bool{true, true})
		})
	}
}
