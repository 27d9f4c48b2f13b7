package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	reusedTable = `{"name":"reused","primary_key":["id"],"columns":[{"name":"id","type":"int64"}]}`
	reusedRow   = "/v1/tables/reused/row?id=1"
	reusedPut   = `{"op":"put","table":"reused","row":{"id":1}}`
)

// inBackground sends a request, and returns a function that waits for the answer.
func (c caller) inBackground(method, target, body string) func() answer {
	answered := make(chan answer, 1)
	go func() {
		defer close(answered)
		answered <- c.do(method, target, body)
	}()
	return func() answer {
		a, ok := <-answered
		if !ok {
			c.t.FailNow()
		}
		return a
	}
}

func TestARepeatedOrHeldDeleteSparesTheNextTable(t *testing.T) {
	t.Parallel()
	c := newCaller(t, startCluster(t, 1))
	c.post("/v1/tables", reusedTable).is(201)
	held := c.get("/healthz").header.Get("Tidemark-Time")
	c.do(http.MethodDelete, "/v1/tables/reused", "", "Idempotency-Key", "1").is(204)
	c.post("/v1/tables", reusedTable).is(201)
	c.txn(reusedPut).is(200)

	c.do(http.MethodDelete, "/v1/tables/reused", "", "Idempotency-Key", "1").is(204)
	c.do(http.MethodDelete, "/v1/tables/reused", "", "Idempotency-Key", "2", "Tidemark-Sent", held).fails(409, "conflict")
	c.get(reusedRow).is(200)

	for range 3 { // a bare deletion that was answered does not stand in the way of the next
		c.delete("/v1/tables/reused").is(204)
		c.delete("/v1/tables/reused").fails(404, "table_not_found")
		c.post("/v1/tables", reusedTable).is(201)
	}
}

// A dead export node makes the meta leader wait before it answers a deletion that it has made.
func TestADeletionIsNotMadeAgainAtTheNextMetaLeader(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: 1}), t: t}
	oracle, _ := oracleAndOther(t, r.Cluster)
	other := r.Nodes()[oracle.Number%3]
	c := r.via(other)
	const app = `{"name":"app","role":"writer"}`
	c.post("/v1/keys", app).is(201)
	r.ExportNodes()[0].Kill()
	deleted := c.inBackground(http.MethodDelete, "/v1/keys/app", "")
	var successor answer
	await(t, "the name is free", func() bool {
		successor = c.post("/v1/keys", app)
		return successor.status == 201
	})
	oracle.Kill()

	deleted().is(204)
	awaitAudit(t, other, map[string]any{"msg": "key deleted", "name": "app"})
	var used answer
	await(t, "the node serves", func() bool {
		used = c.withKey(successor.text("key")).get("/v1/tables")
		return used.status != 503
	})
	used.is(200)
}

func TestAPausedNodeDoesNotServeTheTableThatANewOneHasReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	oracle, paused := oracleAndOther(t, r.Cluster)
	c := r.via(oracle)
	c.post("/v1/tables", reusedTable).is(201)
	r.via(paused).txn(reusedPut).is(200)
	must.Do(paused.Pause())
	deleted := c.inBackground(http.MethodDelete, "/v1/tables/reused", "")
	await(t, "the table has gone", func() bool { return c.get("/v1/tables/reused").status == 404 })
	created := c.inBackground(http.MethodPost, "/v1/tables", reusedTable)
	await(t, "the new table is there", func() bool { return c.get("/v1/tables/reused").status == 200 })

	read := r.via(paused).inBackground(http.MethodGet, reusedRow, "")
	must.Do(paused.Resume())
	if a := read(); a.status != 503 {
		a.fails(404, "row_not_found")
	}
	deleted().is(204)
	created().is(201)
}

// A dead export node makes the meta leader wait before it answers a deletion that it has made.
func TestAChangeIsAuditedThoughItsNodeDies(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: 1}), t: t}
	oracle, _ := r.roles()
	other := r.Nodes()[oracle.Number%3]
	r.insist(other, http.MethodPost, "/v1/keys", `{"name":"app","role":"writer"}`).is(201)
	r.ExportNodes()[0].Kill()
	go func() { _, _ = r.try(time.Minute, other, http.MethodDelete, "/v1/keys/app", "") }()
	await(t, "the key to go", func() bool {
		return !strings.Contains(r.insist(oracle, http.MethodGet, "/v1/keys", "").is(200).body, `"app"`)
	})
	other.Kill()
	noError(t, other.Restart(t.Context()))
	awaitAudit(t, other, map[string]any{"msg": "change begun", "change": "key deleted", "name": "app", "by": "admin"})
}

func TestARequestThatIsDatedByAChangesAnswerIsNotLate(t *testing.T) {
	t.Parallel()
	c := newCaller(t, startCluster(t, 1))
	last := c.get("/healthz")
	for i := range 10 {
		send := func(method, path, body string, status int) {
			last = c.do(method, path, body, "Idempotency-Key", fmt.Sprint(i), "Tidemark-Sent", last.header.Get("Tidemark-Time")).is(status)
		}
		send(http.MethodPost, "/v1/tables", reusedTable, 201)
		created := last
		send(http.MethodPost, "/v1/txn", txnBody(reusedPut), 200)
		last = created
		send(http.MethodDelete, "/v1/tables/reused", "", 204)
	}
}

func TestABareDeleteThatAProxyHeldSparesTheNextTable(t *testing.T) {
	t.Parallel()
	c := newCaller(t, startCluster(t, 1))
	node := must.Get(url.Parse(c.urls[0]))
	relay := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(node); r.Out.Host = r.In.Host }})
	defer relay.Close()
	proxy := c
	proxy.urls = []string{relay.URL}

	c.post("/v1/tables", reusedTable).is(201)
	c.delete("/v1/tables/reused").is(204)
	c.post("/v1/tables", reusedTable).is(201)
	c.txn(reusedPut).is(200)
	held := proxy.delete("/v1/tables/reused")
	held.fails(504, "outcome_unknown")
	c.get(reusedRow).is(200)

	time.Sleep(must.Get(time.ParseDuration(held.header.Get("Retry-After") + "s")))
	for range 3 { // a client that is still there insists, and is not asked again while it keeps to that proxy
		proxy.delete("/v1/tables/reused").is(204)
		proxy.post("/v1/tables", reusedTable).is(201)
	}
}
