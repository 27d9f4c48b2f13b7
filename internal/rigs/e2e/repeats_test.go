package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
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
func (c caller) inBackground(method, target, body string, headers ...string) func() answer {
	answered := make(chan answer, 1)
	go func() {
		defer close(answered)
		answered <- c.do(method, target, body, headers...)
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

	for range 3 { // one deletion does not stand in the way of the next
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
	deleted := c.inBackground(http.MethodDelete, "/v1/keys/app", "", "Idempotency-Key", "1")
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
	deleted := c.inBackground(http.MethodDelete, "/v1/tables/reused", "", "Idempotency-Key", "1")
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
	go func() {
		_, _ = r.try(time.Minute, other, http.MethodDelete, "/v1/keys/app", "", "Idempotency-Key", "1")
	}()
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

func TestADeletionMustSayWhichHolderOfTheNameItMeans(t *testing.T) {
	t.Parallel()
	c := newCaller(t, startCluster(t, 1))
	other := c.withKey(c.post("/v1/keys", `{"name":"other","role":"admin"}`).is(201).text("key"))
	c.post("/v1/tables", accountsTable("t")).is(201)
	for kind, creation := range map[string]string{
		"tables": reusedTable, "keys": `{"name":"reused","role":"writer"}`,
		"schedules": `{"name":"reused","tables":["t"],"cron":"0 0 1 1 *"}`, "snapshots": `{"name":"once","tables":["t"]}`,
	} {
		list := "/v1/" + kind
		name := c.post(list, creation).is(201).text("name")
		listed := func() (tag string) {
			var items []struct{ Name, ETag string }
			noError(t, json.Unmarshal([]byte(c.get(list).is(200).text(kind)), &items))
			for _, item := range items {
				if item.Name == name {
					tag = item.ETag
				}
			}
			return tag
		}
		remove := func(by caller, headers ...string) answer {
			return by.do(http.MethodDelete, list+"/"+name, "", headers...)
		}
		first, now := listed(), c.get("/healthz").header.Get("Tidemark-Time")
		for _, headers := range [][]string{nil, {"If-Match", "*"}, {"Tidemark-Sent", now}, {"Idempotency-Key", "1", "Tidemark-Sent", ""}} {
			if told := remove(c, headers...).fails(428, "precondition_required").text("error.message"); !strings.Contains(told, "with its etag from GET "+list+",") {
				t.Errorf("the refusal says %s", told)
			}
		}
		remove(c, "If-Match", c.get("/v1/tables/t").text("etag")).fails(412, "precondition_failed")
		must.Equal(t, "the tag after the refusals", listed(), first)
		remove(c, "If-Match", `"`+first+`"`).is(204)
		remove(c, "If-Match", first).is(204)
		must.Equal(t, "the tag after the deletion", listed(), "")
		if kind == "snapshots" { // its name is not used again
			continue
		}
		remove(other, "If-Match", first).is(404)

		c.post(list, creation).is(201)
		second := listed()
		remove(c, "If-Match", first).is(204)
		remove(other, "If-Match", first).fails(412, "precondition_failed")
		must.Equal(t, "the successor's tag", listed(), second)
		remove(other, "If-Match", second).is(204)
		must.Equal(t, "the tag after the successor's deletion", listed(), "")
	}
}

func TestNoDateLetsALateCopyWriteToTheNextTable(t *testing.T) {
	t.Parallel()
	c := newCaller(t, startCluster(t, 1))
	for ahead, first := range map[time.Duration]int{0: 200, 1900 * time.Millisecond: 200, time.Minute: 409, time.Since(time.Unix(0, 0)): 409} {
		now := must.Get(strconv.ParseInt(c.post("/v1/tables", reusedTable).is(201).header.Get("Tidemark-Time"), 10, 64))
		send := func(date string) answer {
			return c.post("/v1/txn", txnBody(reusedPut), "Idempotency-Key", "1", "Tidemark-Sent", date)
		}
		date := fmt.Sprint(now + ahead.Microseconds())
		send(date).is(first)
		c.delete("/v1/tables/reused").is(204)
		c.post("/v1/tables", reusedTable).is(201)
		send(date).fails(409, "conflict")
		send("").fails(428, "precondition_required")
		c.get(reusedRow).fails(404, "row_not_found")
		c.delete("/v1/tables/reused").is(204)
	}
}
