package e2e

import (
	"bytes"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// interruptPull kills a pull once it has a part file.
func (f *pullFixture) interruptPull(t *testing.T, dir string, args []string) {
	t.Helper()
	slow := command(t, f.cluster, append([]string{"pull", "--limit-rate", "5kB"}, args[1:]...)...)
	killWhen(t, slow, "a part file", func() bool { return must.Get(filepath.Glob(dir+"/ledger.*.part")) != nil })
}

func TestAFolderPullWhoseSavedRequestIsRefusedAsksAfresh(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 10)
	key := must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Tables: []string{"entries"}}))
	// A run that was killed before it sent its request left this, with a longer lease than the key now allows.
	const saved = `{"version":1,"container":"plain","idempotency_key":"k","batch":[{"table":"entries","format":"ndjson","lease_s":43200}]}`
	shell(t, f.cluster, []string{"TIDEMARK_KEY=" + key.Key}, "echo '"+saved+"' > manifest.json.part.json; tidemark pull entries -o ./; test -e manifest.json")
}

func TestConditionsAreReadByTheColumnsOfTheirInstant(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	shell(t, f.cluster, nil, `printf 'id,rate,bank,hidden\n1,1.5,7,a\n2,x,8,b\n' > in.csv; tidemark load t in.csv --create --key id`)
	key := must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Grants: []client.Grant{{Table: "t", Columns: []string{"id", "rate", "bank"}}}}))
	takeSnapshotOf(t, f.client, "t", "monday")
	tidemark(t, f.cluster, "tables", "alter", "t", "--drop", "rate", "--drop", "bank", "--add", "rate:decimal")
	for _, secret := range []string{f.cluster.AdminKey(), key.Key} {
		got := shell(t, f.cluster, []string{"TIDEMARK_KEY=" + secret}, "tidemark pull t --snapshot monday --columns id,rate --where rate=1.5 --where bank=7 --format csv -o -")
		must.Equal(t, "the slice", got, "id,rate\n1,1.5\n")
	}
	partner := must.Get(client.New(client.Config{URLs: f.cluster.URLs(), Key: key.Key}))
	defer partner.Close()
	must.Equal(t, "the partner's columns", must.Get(partner.TableIn(t.Context(), "t", "monday")).Columns,
		[]client.Column{{Name: "id", Type: "int64"}, {Name: "rate", Type: "string"}, {Name: "bank", Type: "int64"}})

	var reruns [][]string
	for _, output := range []string{"/ledger.ndjson", "/"} {
		dir := t.TempDir()
		reruns = append(reruns, []string{"pull", "ledger", "-o", dir + output, "--where", "memo is not null"})
		f.interruptPull(t, dir, reruns[len(reruns)-1])
	}
	want := tidemark(t, f.cluster, "pull", "ledger", "-o", "-", "--where", "memo is not null")
	tidemark(t, f.cluster, "tables", "alter", "ledger", "--drop", "memo")
	for _, args := range reruns {
		f.run(t, 0, args...)
		wantFile(t, filepath.Dir(args[3])+"/ledger.ndjson", []byte(want))
	}
}

func TestOnlyACommandThatSucceedsMakesADeliveryVerified(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 10)
	for script, code := range map[string]int{"cat > /dev/null": 0, "cat > /dev/null; exit 2": 1, "exit 0": 1} {
		f.run(t, code, "pull", "entries", "--exec", script)
		last := must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{Table: "entries"}))[0]
		must.Equal(t, "the delivery to "+script, []any{last.State, last.Verified}, []any{"released", code == 0})
	}
}

func TestDownloadsOutlastTheRotationOfTheirKey(t *testing.T) {
	t.Parallel()
	f, ctx := newPullFixture(t, smallParts), t.Context()
	key := must.Get(f.client.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", Tables: []string{"ledger"}, MaxExports: 3}))
	partner := must.Get(client.New(client.Config{URLs: f.cluster.URLs(), Key: key.Key}))
	defer partner.Close()
	export := func(format string) client.Export {
		e := must.Get(partner.CreateExport(ctx, client.ExportRequest{Table: "ledger", Format: format}))
		noError(t, partner.KeepExport(ctx, e))
		return e
	}
	text, parquet, _ := export("ndjson"), export("parquet"), export("csv.zst")
	must.Get(f.client.RotateKey(ctx, "acme", 0))

	var got bytes.Buffer
	noError(t, partner.Download(ctx, text, &got, client.DownloadOptions{}))
	must.Equal(t, "the text is right", bytes.Equal(got.Bytes(), f.content()), true)
	noError(t, partner.ConfirmProgressOf(ctx, text, text.Bytes))
	must.Equal(t, "the confirmed bytes", must.Get(f.client.Export(ctx, text.ID)).ConfirmedBytes, text.Bytes)
	var parts []client.Part
	noError(t, partner.DownloadParts(ctx, parquet, client.PartsOptions{}, func(p client.Part, _ []byte) error { parts = append(parts, p); return nil }))
	must.Equal(t, "the parts", len(parts), parquet.Parts)

	c := newCaller(t, f.cluster)
	c.post(parts[0].URL+"/progress", `{"offset":1}`).fails(403, "forbidden")
	c.get(strings.Replace(text.URL, text.ID, parquet.ID, 1) + "/pieces").is(403)
}

func TestATableThatWaitsForItsTurnOutlastsTheRotationOfItsKey(t *testing.T) {
	t.Parallel()
	f, ctx := newPullFixture(t, smallParts), t.Context()
	mustRun(t, f.shell(t, t.TempDir(), "printf 'id\\n1\\n' > in.csv; tidemark load other in.csv --create --key id"))
	key := must.Get(f.client.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", Tables: []string{"ledger", "other"}, MaxExports: 2}))
	var manifests manifestCounter
	partner := must.Get(client.New(client.Config{URLs: f.cluster.URLs(), Key: key.Key, Transport: &manifests}))
	defer partner.Close()
	rotate := sync.OnceFunc(func() { // during the first table's download
		for began := time.Now(); manifests.Load() < 2 && time.Since(began) < time.Minute; {
			time.Sleep(10 * time.Millisecond)
		}
		must.Get(f.client.RotateKey(ctx, "acme", 0))
	})
	var jobs []pull.Job
	for _, table := range key.Tables {
		jobs = append(jobs, pull.Job{
			Client: partner, Request: client.ExportRequest{Table: table, Format: "parquet"}, Container: pull.Parts, Parallel: 1,
			Notify: func(message string) { t.Error(message) }, Progress: func(int64, int64) { rotate() },
		})
	}
	_, err := pull.ToFolder(ctx, t.TempDir()+"/", jobs)
	noError(t, err)
	mustRun(t, f.shell(t, t.TempDir(), `test "$(tidemark deliveries --json | grep -o '"verified": *true' | wc -l)" -eq 2`))
}

// manifestCounter is a transport that counts the manifests that it has brought.
type manifestCounter struct{ atomic.Int32 }

func (m *manifestCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK && strings.HasSuffix(request.URL.Path, "/manifest") {
		m.Add(1)
	}
	return response, err
}
