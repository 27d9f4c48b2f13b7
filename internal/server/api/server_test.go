package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/signing"
)

const otherTable = `{"name":"other","primary_key":["k"],"columns":[{"name":"k","type":"string"},{"name":"d","type":"decimal"}]}`

func TestUnknownPathsAndMethods(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, path := range []string{"/v1/nothing", "/v1/tables/", "//v1/tables", "/v1/x/../tables"} {
		n.do("GET", path, "").wantError(404, base.NotFound, "nothing at")
	}
	n.do("PUT", "/v1/tables", "").wantError(405, methodNotAllowed, "PUT").wantHeader("Allow", "GET, HEAD, POST")
	n.as("").do("GET", "/", "").want(200).wantHeader("Content-Type", "text/html; charset=utf-8")
	n.as("").do("GET", "/status.js", "").want(200)
	n.as("").do("GET", "/status.css", "").want(200)
	n.do("GET", "/debug/pprof/", "").want(200)
	n.do("GET", "/debug/pprof/heap", "").want(200)
}

func TestRoles(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	allowed := map[string]*regexp.Regexp{
		"monitor": regexp.MustCompile(`^GET (/v1/status|/v1/sources(/ledger)?|/v1/nodes/can-stop|/metrics)$`),
		"reader":  regexp.MustCompile(`^(GET /v1/tables(/ledger(/ranges|/rows?)?)?|POST /v1/read|GET /v1/stream)$`),
		"writer":  regexp.MustCompile(`^(GET /v1/tables(/ledger(/ranges|/rows?)?)?|POST /v1/(txn|read)|GET /v1/stream|POST .*/(split|count|delete-rows)|(GET|PUT) .*/label)$`),
		"partner": regexp.MustCompile(`^(\w+ /v1/exports.*|GET /v1/(copies|deliveries|snapshots|schedules/ledger|tables|tables/ledger))$`),
	}
	public := []string{"GET /", "GET /status.css", "GET /status.js", "GET /healthz", "GET /readyz", "POST /v1/init", "GET /v1/public-key"}
	for role, mayCall := range allowed {
		user := n.withNewKey(`{"name":"` + role + `","role":"` + role + `","tables":["ledger"]}`)
		for _, r := range n.server.routes() {
			call := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(strings.TrimSuffix(r.pattern, "{$}"), "ledger")
			method, path, _ := strings.Cut(call, " ")
			if slices.Contains(public, call) || strings.HasPrefix(path, signing.DownloadPrefix) {
				continue
			}
			n.as("").do(method, path, "").wantError(401, base.Unauthorized, "Authorization")
			n.as("tm_wrong").do(method, path, "").wantError(401, base.Unauthorized, "unknown")
			if got := user.do(method, path, "").status; (got != 403) != mayCall.MatchString(call) {
				t.Errorf("%s as a %s: %d", call, role, got)
			}
		}
	}
}

func TestKeysAreLimitedToTheirTablesAndExports(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", otherTable).want(201)
	acme := n.withNewKey(`{"name":"acme","role":"partner","tables":["ledger"]}`)
	rival := n.withNewKey(`{"name":"rival","role":"partner","tables":["ledger"]}`)
	writer := n.withNewKey(`{"name":"app","role":"writer","tables":["other"]}`)
	for _, table := range []string{"other", "absent"} {
		acme.do("POST", "/v1/exports", `{"table":"`+table+`"}`).wantError(403, base.Forbidden, table)
	}
	writer.do("GET", "/v1/tables/ledger/row?id=1", "").wantError(403, base.Forbidden, "ledger")
	writer.do("POST", "/v1/txn", `{"ops":[{"op":"delete","table":"ledger","key":{"id":1}}]}`).wantError(403, base.Forbidden, "ledger")

	path := "/v1/exports/" + acme.export("csv").ID
	for _, call := range [][2]string{{"GET", ""}, {"DELETE", ""}, {"GET", "/token"}, {"GET", "/pieces"}, {"POST", "/progress"}} {
		rival.do(call[0], path+call[1], `{"offset":1}`).wantError(404, base.ExportNotFound, "there is no export")
	}
	for user, want := range map[*node]int{n: 1, acme: 1, rival: 0} {
		if got := decoded[struct{ Exports []client.Export }](user.do("GET", "/v1/exports", "").want(200)).Exports; len(got) != want {
			t.Errorf("a list has %d exports, want %d", len(got), want)
		}
	}
	if list := n.do("GET", "/v1/keys", "").want(200); strings.Contains(string(list.body), `"key"`) || !strings.Contains(string(list.body), "acme") {
		t.Errorf("the list of keys: %s", list.body)
	}
	n.delete("/v1/keys/acme").want(204)
	acme.do("GET", path, "").wantError(401, base.Unauthorized, "deleted")
}

func TestStaleViewIsRefreshedBeforeRefusing(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", `{"name":"other","primary_key":["old"],"columns":[{"name":"old","type":"int64"}]}`).want(201)
	old, _ := n.cluster.View()
	n.delete("/v1/tables/other").want(204)
	n.do("POST", "/v1/tables", otherTable).want(201)
	n.do("POST", "/v1/tables", strings.Replace(otherTable, "other", "third", 1)).want(201)
	monitor, e := n.withNewKey(`{"name":"new","role":"monitor"}`), n.export("ndjson")
	for _, request := range []func() response{
		func() response { return monitor.do("GET", "/v1/status", "") },
		func() response { return n.do("GET", "/v1/tables/third/ranges", "") },
		func() response { return n.do("GET", e.URL, "") },
		func() response {
			return n.do("POST", "/v1/txn", `{"ops":[{"op":"delete","table":"other","key":{"k":""}}]}`)
		},
	} {
		n.cluster.set(func() { n.cluster.stale = old })
		request().want(200)
	}
}

func TestInitNeedsProofEvenOnLoopback(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, bearer := range []string{"", n.key, signing.InitProof([]byte("another secret"))} {
		n.as(bearer).do("POST", "/v1/init", "").wantError(401, base.Unauthorized, "--secret-file")
	}
	proof := hmac.New(sha256.New, testSecret)
	proof.Write([]byte("init"))
	n.as(hex.EncodeToString(proof.Sum(nil))).do("POST", "/v1/init", "").want(200)
}

func TestInitGivesItsKeyAgainUntilTheClusterIsUsed(t *testing.T) {
	t.Parallel()
	for what, use := range map[string]func(*node){
		"a key":   func(n *node) { n.withNewKey(`{"name":"app","role":"writer"}`) },
		"a table": func(n *node) { n.data.Change(func(c *meta.Catalog) { c.LastTable = 1 }) },
		"a replacement": func(n *node) {
			next := n.withNewKey(`{"name":"next","role":"admin"}`)
			next.delete("/v1/keys/admin").want(204)
			next.withNewKey(`{"name":"admin","role":"admin"}`).delete("/v1/keys/next").want(204)
		},
	} {
		t.Run(what, func(t *testing.T) {
			n := startNode(t, smallTable)
			owner := n.as(signing.InitProof(testSecret))
			if again := decoded[client.Key](owner.do("POST", "/v1/init", "").want(200)); again.Key != n.key {
				t.Errorf("the key was %s, and is now %s", n.key, again.Key)
			}
			use(n)
			owner.do("POST", "/v1/init", "").wantError(409, base.AlreadyExists, "")
		})
	}
}

func TestBadBodiesNameTheCause(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	progress := "/v1/exports/" + n.export("csv").ID + "/progress"
	n.cluster.takeLast()
	for _, c := range [][3]string{
		{"/v1/exports", ``, "not valid JSON"},
		{"/v1/exports", `[]`, "must be a JSON object"},
		{"/v1/exports", `null`, `"table"`},
		{"/v1/exports", `{"table":"ledger"} x`, "not valid JSON"},
		{"/v1/exports", `{"table":"ledger","table":"ledger"}`, "duplicate"},
		{"/v1/exports", "{\"table\":\"\xff\"}", "UTF-8"},
		{"/v1/exports", `{"table":"ledger","lease":5}`, `unknown field "lease"`},
		{"/v1/exports", `{"table":"ledger","lease_s":-1}`, "lease_s"},
		{"/v1/exports", `{"table":"ledger","lease_s":1e300}`, "lease_s"},
		{"/v1/exports", `{"table":"ledger","lease_s":"5"}`, "lease_s must be a number"},
		{"/v1/exports", `{"table":"ledger","idle_s":0}`, "idle_s"},
		{"/v1/exports", `{"table":"ledger","format":"xml"}`, "xml"},
		{"/v1/exports", `{"table":"ledger","storage_budget_bytes":-1}`, "storage_budget_bytes"},
		{"/v1/exports", `{"table":"ledger","storage_budget_bytes":1.5}`, "storage_budget_bytes must be a 64-bit integer"},
		{progress, `{}`, "offset"},
		{progress, `{"offset":-1}`, "offset"},
		{"/v1/snapshots", `{"tables":["ledger"]}`, "name"},
		{"/v1/snapshots", `{"name":"a/b","tables":["ledger"]}`, "slash"},
		{"/v1/snapshots", `{"name":"a"}`, "tables"},
		{"/v1/keys", `{"name":"a","role":"root"}`, "root"},
		{"/v1/keys", `{"name":"a\u001b","role":"writer"}`, "control"},
		{"/v1/keys", `{"name":"a","role":"partner"}`, "tables"},
		{"/v1/keys", `{"name":"a","role":"writer","tables":[]}`, "is empty"},
		{"/v1/keys", `{"name":"a","role":"partner","tables":[""]}`, "ASCII letters"},
		{"/v1/keys", `{"name":"a","role":"reader","tables":["ledger, notes"]}`, "ASCII letters"},
		{"/v1/keys", `{"name":"a","role":"admin","tables":["ledger"]}`, "tables"},
		{"/v1/keys", `{"name":"a","role":"writer","key":"mine"}`, "secret"},
		{"/v1/tables", `{"name":"t","primary_key":["k"],"columns":[{"name":"k","type":"money"}]}`, "money"},
		{"/v1/tables", `{"name":"t","columns":[{"name":"k","type":5}]}`, "columns/0/type must be a string"},
		{"/v1/tables/ledger/split", `{"keys":[{"id":1},{"nope":1}]}`, "keys[1]"},
	} {
		n.do("POST", c[0], c[1]).wantError(400, base.BadRequest, c[2])
	}
	if last := n.cluster.takeLast(); last != nil {
		t.Errorf("the cluster was asked for %v", last)
	}
}

func TestCreateExport(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	create := func(body string, headers ...string) meta.ExportSpec {
		n.do("POST", "/v1/exports", body, headers...).want(201)
		return n.cluster.takeLast().(meta.ExportSpec)
	}
	plain := create(`{"table":"ledger"}`)
	if want := (meta.ExportSpec{Owner: plain.Owner, Table: "ledger", Lease: 8 * time.Hour, Idle: 30 * time.Minute}); !reflect.DeepEqual(plain, want) {
		t.Errorf("got %+v, want %+v", plain, want)
	}
	full := create(`{"table":"ledger","format":"csv","lease_s":1.5,"idle_s":2,"storage_budget_bytes":0,"snapshot":"s"}`)
	if want := (meta.ExportSpec{Owner: plain.Owner, Table: "ledger", Format: base.CSV, Snapshot: "s", Lease: 1500 * time.Millisecond, Idle: 2 * time.Second, Budget: 1}); !reflect.DeepEqual(full, want) {
		t.Errorf("got %+v, want %+v", full, want)
	}
	first := create(`{"table":"ledger"}`, "Idempotency-Key", "a").Repeat
	if first == "" || first != create(`{ "format":"ndjson", "table":"ledger" }`, "Idempotency-Key", "a").Repeat ||
		first == create(`{"table":"ledger","format":"csv"}`, "Idempotency-Key", "a").Repeat {
		t.Error("a repeat is not the same request under the same header")
	}

	e := n.export("csv")
	path := strings.TrimPrefix(e.URL, n.web.URL)
	if want := []string{e.URL, "http://node2.test" + path, "http://node3.test" + path}; !slices.Equal(e.URLs, want) ||
		!strings.HasSuffix(path, "/ledger-"+e.ID+".csv") || e.HeldBytes != 77 || e.Schema == nil || e.State != "active" {
		t.Errorf("got %+v", e)
	}
	n.cluster.set(func() { n.cluster.failure = errors.New("no figures") })
	n.do("GET", "/v1/exports/"+e.ID, "").want(200)
	n.do("GET", e.URL, "").want(200)
	signature := strings.Split(path, "/")[3]
	if log := n.log.String(); !strings.Contains(log, "by=admin export="+e.ID) || strings.Contains(log, signature) || strings.Contains(log, n.key) {
		t.Errorf("the log:\n%s", log)
	}
}

func TestAdministration(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", otherTable).want(201)
	n.do("POST", "/v1/tables", otherTable).want(200)
	if got := decoded[client.Table](n.do("GET", "/v1/tables/other", "").want(200)); *got.Columns[1].Scale != 2 {
		t.Errorf("got %+v", got)
	}
	n.delete("/v1/tables/other").want(204)
	n.do("GET", "/v1/tables/other", "").wantError(404, base.TableNotFound, "other")

	ranges := decoded[struct{ Ranges []client.Range }](n.do("GET", "/v1/tables/ledger/ranges", "").want(200)).Ranges
	n.do("POST", "/v1/tables/ledger/split", `{"keys":[{"id":25}]}`).want(204)
	if split := n.cluster.takeLast().([]base.Key); string(ranges[1].Start) != string(split[0].PrimaryKey()) || ranges[1].Leader != "http://node2.test" {
		t.Errorf("the second range is %+v, and its key %x", ranges[1], split)
	}

	n.do("GET", "/v1/snapshots", "").want(200).wantBody([]byte(`{"snapshots":[]}` + "\n"))
	n.do("POST", "/v1/snapshots", `{"name":"n 1","tables":["ledger"]}`).want(201)
	n.do("POST", "/v1/snapshots", `{"name":"n 1","tables":["ledger"]}`).want(200)
	if got := decoded[struct{ Snapshots []client.Snapshot }](n.do("GET", "/v1/snapshots", "")).Snapshots; len(got) != 1 || got[0].Tables[0] != "ledger" {
		t.Errorf("got %+v", got)
	}
	n.delete("/v1/snapshots/n%201").want(204)
	n.do("GET", "/v1/snapshots", "").wantBody([]byte(`{"snapshots":[]}` + "\n"))

	n.do("DELETE", "/v1/nodes/x", "").wantError(400, base.BadRequest, "number")
	n.do("DELETE", "/v1/nodes/3", "").want(204)
	if n.cluster.takeLast() != base.NodeID(3) {
		t.Error("node 3 was not removed")
	}
	if got := decoded[client.Status](n.do("GET", "/v1/status", "").want(200)); got.Ranges != 9 || len(got.Nodes) != 3 || got.Nodes[0].ID != 1 || got.Nodes[0].ReadP99Millis != 1.5 {
		t.Errorf("got %+v", got)
	}
	metrics := string(n.do("GET", "/metrics", "").want(200).body)
	for _, line := range []string{
		"tidemark_cluster_history_bytes 1234", `tidemark_cluster_nodes{state="up"} 3`,
		`tidemark_http_errors_total{code="table_not_found"} 1`, `tidemark_http_request_duration_seconds_count{route="POST /v1/tables"} 2`,
	} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}

	n.as("").do("GET", "/healthz", "").want(200)
	n.cluster.CutOff.Store(true)
	n.as("").do("GET", "/healthz", "").wantError(503, base.Unavailable, "cut off").wantHeader("Retry-After", "1")
	n.do("GET", "/v1/tables/ledger/row?id=1", "").wantError(503, base.Unavailable, "cut off")
}

func TestASlowNodeIsHealthyButNotReady(t *testing.T) {
	n := startNode(t, smallTable)
	n.as("").do("GET", "/readyz", "").want(200)
	n.cluster.data.Change(func(c *meta.Catalog) {
		for i := range c.Nodes {
			c.Nodes[i].Slow = true
		}
	})
	n.as("").do("GET", "/readyz", "").wantError(503, base.Unavailable, "slower")
	n.as("").do("GET", "/readyz?drain=404", "").wantError(404, base.NotFound, "slower")
	n.as("").do("GET", "/healthz", "").want(200).wantHeader(base.SlowHeader, "true")
	n.cluster.CutOff.Store(true)
	n.as("").do("GET", "/readyz?drain=404", "").wantError(503, base.Unavailable, "cut off")
}
