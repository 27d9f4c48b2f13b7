package e2e

import (
	"bytes"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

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

// They do so only by the URLs that the next secret is given.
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
	next := must.Get(client.New(client.Config{URLs: f.cluster.URLs(), Key: must.Get(f.client.RotateKey(ctx, "acme", 0)).Key}))
	defer next.Close()
	newCaller(t, f.cluster).get(text.URL).is(403)
	text, parquet = must.Get(next.Export(ctx, text.ID)), must.Get(next.Export(ctx, parquet.ID))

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

func TestAPullStopsWithItsSecretAndGoesOnWithTheNext(t *testing.T) {
	t.Parallel()
	f, ctx := newPullFixture(t, smallParts), t.Context()
	mustRun(t, f.shell(t, t.TempDir(), "printf 'id\\n1\\n' > in.csv; tidemark load other in.csv --create --key id"))
	key := must.Get(f.client.CreateKey(ctx, client.Key{Name: "acme", Role: "partner", Tables: []string{"ledger", "other"}, MaxExports: 2}))
	secret := key.Key
	for format, container := range map[string]pull.Container{"ndjson": pull.Plain, "parquet": pull.Parts} {
		dir := t.TempDir() + "/"
		run := func(first func()) error {
			partner := must.Get(client.New(client.Config{URLs: f.cluster.URLs(), Key: secret, Transport: beforeDownloads(sync.OnceFunc(first))}))
			defer partner.Close()
			var jobs []pull.Job
			for _, table := range key.Tables {
				jobs = append(jobs, pull.Job{
					Client: partner, Request: client.ExportRequest{Table: table, Format: format}, Container: container, Parallel: 1,
					Notify: func(message string) { t.Log(message) }, Progress: func(int64, int64) {},
				})
			}
			_, err := pull.ToFolder(ctx, dir, jobs)
			return err
		}
		err := run(func() { secret = must.Get(f.client.RotateKey(ctx, "acme", 0)).Key })
		if code := client.CodeOf(err); code != client.Unauthorized && code != client.Forbidden {
			t.Fatalf("with the old secret, the pull of %s gave %v", format, err)
		}
		noError(t, run(func() {}))
	}
	deliveries := must.Get(f.client.Deliveries(ctx, client.DeliveryFilter{Owner: "acme"}))
	unverified := slices.ContainsFunc(deliveries, func(d client.Delivery) bool { return !d.Verified })
	must.Equal(t, "the exports that were made, and whether any is unverified", []any{len(deliveries), unverified}, []any{4, false})
}

// beforeDownloads is a transport that calls itself before each request to a download URL.
type beforeDownloads func()

func (call beforeDownloads) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, "/download/") {
		call()
	}
	return http.DefaultTransport.RoundTrip(request)
}
