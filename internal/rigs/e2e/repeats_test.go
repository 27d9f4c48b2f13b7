package e2e

import (
	"net/http"
	"testing"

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
