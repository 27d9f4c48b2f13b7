package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (c caller) createTable(name, primaryKey string, columns ...string) {
	c.t.Helper()
	columns = append(columns, fmt.Sprintf(`{"name":%q,"type":"int64"}`, primaryKey))
	c.post("/v1/tables", fmt.Sprintf(`{"name":%q,"primary_key":[%q],"columns":[%s]}`, name, primaryKey, strings.Join(columns, ","))).is(201)
}

func (c caller) patch(target, body string) answer {
	c.t.Helper()
	return c.do(http.MethodPatch, target, body)
}

// retried sends a request with an id. Each call of again sends it with a fresh date, and fails the test unless that gets the first answer.
func (c caller) retried(method, target, body string, headers ...string) (first answer, again func()) {
	c.t.Helper()
	send := func() answer {
		now := c.get("/healthz").header.Get("Tidemark-Time")
		return c.do(method, target, body, append(headers, "Idempotency-Key", "retried", "Tidemark-Sent", now)...)
	}
	first = send()
	return first, func() {
		c.t.Helper()
		if retry := send(); retry.status != first.status || retry.body != first.body {
			c.t.Errorf("%s got %d %s, and its retry %d %s", first.asked, first.status, first.body, retry.status, retry.body)
		}
	}
}

const countColumn = `{"name":"n","type":"int64"}`

func TestATransactionsRetryGetsItsFirstOutcomeWhateverItsTablesAreNow(t *testing.T) {
	t.Parallel()
	api := newCaller(t, startCluster(t, 1))
	const large = `"60000000000000000000"`
	credits := []string{ // the first is not the lowest, so it matters which of them has the receipt
		`{"op":"add","table":"ledger","key":{"id":8},"column":"n","delta":5}`,
		`{"op":"add","table":"ledger","key":{"id":7},"column":"n","delta":5}`,
	}
	order := `{"op":"put","table":"orders","row":{"id":1,"amount":` + large + `}},{"op":"add","table":"orders","key":{"id":1},"column":"amount","delta":` + large + `}`
	api.createTable("ledger", "id", countColumn)
	api.createTable("orders", "id", `{"name":"amount","type":"decimal","scale":0}`)
	api.txn(`{"op":"put","table":"ledger","row":{"id":7,"n":0}}`, `{"op":"put","table":"ledger","row":{"id":8,"n":0}}`).is(200)
	writer := api.withKey(api.post("/v1/keys", `{"name":"writer","role":"writer"}`).is(201).text("key"))

	var retries []func()
	send := func(ops ...string) answer {
		first, again := writer.retried(http.MethodPost, "/v1/txn", txnBody(ops...))
		retries = append(retries, again)
		return first
	}
	retype := func(to string) {
		api.patch("/v1/tables/orders", `{"drop_columns":["amount"],"add_columns":[{"name":"amount",`+to+`}]}`).is(200)
	}
	send(credits[0], credits[1], order).is(200)
	send(order, credits[0], credits[1]).is(200)
	send(order, credits[1], `{"op":"delete","table":"ledger","key":{"id":9},"if_version":"1"}`).fails(409, "condition_failed")
	for _, change := range []func(){
		func() {
			retype(`"type":"decimal","scale":18`)
			send(credits[1], order).fails(409, "overflow")
		},
		func() { retype(`"type":"decimal","scale":0`) },
		func() { retype(`"type":"bool"`) },
		func() { api.delete("/v1/tables/orders").is(204) },
		func() { api.createTable("orders", "id", countColumn) },
		func() { api.delete("/v1/tables/orders").is(204); api.createTable("orders", "number") },
		func() { api.patch("/v1/keys/writer", `{"tables":["ledger"]}`).is(200) },
	} {
		change()
		for _, again := range retries {
			again()
		}
		api.get("/v1/tables/ledger/row?id=7").has("row.n", "10")
	}
}

func TestATransactionIsRefusedForGoodOnlyIfItCameTooLateForItsColumns(t *testing.T) {
	t.Parallel()
	api := newCaller(t, startCluster(t, 1))
	send := func(column string) answer {
		return api.post("/v1/txn", txnBody(`{"op":"put","table":"t","row":{"id":1,"`+column+`":1}}`, `{"op":"put","table":"log","row":{"id":1}}`), "Idempotency-Key", "k")
	}
	api.createTable("t", "id", `{"name":"old","type":"int64"}`)
	send("old").fails(404, "table_not_found")
	api.createTable("log", "id")
	api.patch("/v1/tables/t", `{"drop_columns":["old"]}`).is(200)
	api.replaceRows("t", `{"id":2}`)
	send("old").fails(400, "bad_request")
	send("n").fails(400, "bad_request")

	api.patch("/v1/tables/t", `{"add_columns":[`+countColumn+`,{"name":"old","type":"int64"}]}`).is(200)
	send("old").fails(400, "bad_request")
	api.get("/v1/tables/log/row?id=1").fails(404, "row_not_found")
	send("n").is(200)
	api.get("/v1/tables/t/row?id=1").has("row.n", "1")
}

func (c caller) replaceRows(table, row string) {
	c.t.Helper()
	load := "/v1/loads/" + c.post("/v1/loads", `{"table":"`+table+`","replace":true}`).is(201).text("id")
	part := load + "/parts/" + c.post(load+"/parts", "{}").text("id")
	c.post(part+"/rows?batch=0", row+"\n")
	await(c.t, "the part to be stored", func() bool { return c.post(part+"/finish", "").text("stored") == "true" })
	c.post(load+"/finish", "").is(204)
}

func TestAnAdminsRetryGetsItsFirstAnswerEvenIfThatChangedNothing(t *testing.T) {
	t.Parallel()
	api := newCaller(t, startCluster(t, 1))
	const (
		spare    = `{"name":"spare","primary_key":["id"],"columns":[{"name":"id","type":"int64"}]}`
		drop     = `{"drop_columns":["n"]}`
		schedule = `{"name":"yearly","tables":["t"],"cron":"0 0 29 2 *"}`
		snapshot = `{"name":"s","tables":["t"]}`
	)
	api.createTable("t", "id", countColumn)
	api.post("/v1/tables", spare).is(201)
	api.patch("/v1/tables/t", drop).is(200)
	api.post("/v1/keys", `{"name":"acme","role":"partner","tables":["t"],"max_exports":5}`).is(201)
	api.post("/v1/schedules", schedule).is(201)
	api.post("/v1/snapshots", snapshot).is(201)

	var retries []func()
	send := func(method, target, body string, headers ...string) answer {
		first, again := api.retried(method, target, body, headers...)
		retries = append(retries, again)
		return first
	}
	send(http.MethodPost, "/v1/tables", spare).is(200)
	send(http.MethodPatch, "/v1/tables/t", drop).is(200)
	send(http.MethodPatch, "/v1/tables/spare", `{"add_columns":[`+countColumn+`]}`).is(200)
	send(http.MethodPatch, "/v1/keys/acme", `{"max_exports":5}`).is(200)
	send(http.MethodPost, "/v1/schedules", schedule).is(200)
	send(http.MethodPost, "/v1/snapshots", snapshot).is(200)
	send(http.MethodPost, "/v1/snapshots", `{"name":"early","tables":["later"]}`).fails(404, "table_not_found")
	send(http.MethodPost, "/v1/loads", `{"table":"spare","replace":true}`).is(201)
	send(http.MethodPost, "/v1/loads", `{"table":"later","replace":true}`).fails(404, "table_not_found")
	send(http.MethodPost, "/v1/snapshots", `{"name":"of-spare","tables":["spare"]}`).is(201)
	send(http.MethodPost, "/v1/tables/spare/split", `{"keys":[{"id":5}]}`).is(204)
	send(http.MethodPost, "/v1/tables/later/split", `{"keys":[{"id":5}]}`).fails(404, "table_not_found")
	send(http.MethodDelete, "/v1/tables/later", "").fails(404, "table_not_found")
	send(http.MethodDelete, "/v1/tables/t", "").fails(409, "in_use")
	send(http.MethodDelete, "/v1/tables/spare", "", "If-Match", "other").fails(412, "precondition_failed")

	for _, path := range []string{"/v1/snapshots/of-spare", "/v1/tables/spare", "/v1/schedules/yearly", "/v1/snapshots/s"} {
		api.delete(path).is(204)
	}
	api.createTable("later", "id")
	api.patch("/v1/tables/t", `{"add_columns":[`+countColumn+`]}`).is(200)
	api.patch("/v1/keys/acme", `{"max_exports":1}`).is(200)
	catalog := func() (lists string) {
		for _, kind := range []string{"tables", "keys", "schedules", "snapshots", "loads"} {
			lists += api.get("/v1/" + kind).is(200).body
		}
		return lists
	}
	before := catalog()
	for _, again := range retries {
		again()
	}
	must.Equal(t, "the catalog", catalog(), before)
}

func TestARefusalOfAChangeThatHasOnlyATagIsNotRemembered(t *testing.T) {
	t.Parallel()
	api := newCaller(t, startCluster(t, 1))
	api.createTable("t", "id", countColumn)
	api.post("/v1/keys", `{"name":"acme","role":"partner","grants":[{"table":"t","where":[{"column":"n","op":"=","value":1}]}]}`).is(201)
	tag := api.get("/v1/tables/t").text("etag")
	api.do(http.MethodPatch, "/v1/tables/t", `{"drop_columns":["n"]}`, "If-Match", tag).fails(409, "in_use")
	api.delete("/v1/keys/acme").is(204)
	api.do(http.MethodPatch, "/v1/tables/t", `{"drop_columns":["n"]}`, "If-Match", tag).is(200)
}

func TestARetriedPostGivesTheSameExportsWhateverItsKeyMayAskForNow(t *testing.T) {
	t.Parallel()
	api := newCaller(t, startCluster(t, 1))
	api.createTable("a", "id")
	api.createTable("b", "id")
	acme := api.withKey(api.post("/v1/keys", `{"name":"acme","role":"partner","tables":["a","b"],"max_lease_s":14400,"max_exports":20}`).is(201).text("key"))
	post := func() []string {
		batch := acme.post("/v1/exports/batch", `{"exports":[{"table":"b"},{"table":"a","lease_s":7200}]}`, "Idempotency-Key", "batch").is(201)
		return []string{
			acme.post("/v1/exports", `{"table":"a"}`, "Idempotency-Key", "k").is(201).text("id"),
			acme.post("/v1/exports", `{"table":"a","lease_s":7200,"idle_s":900}`, "Idempotency-Key", "k").is(201).text("id"),
			batch.text("exports.0.id"), batch.text("exports.1.id"),
		}
	}
	first := post()
	must.Equal(t, "the exports", len(slices.Compact(slices.Sorted(slices.Values(first)))), 4)
	for _, change := range []string{`{"max_lease_s":43200}`, `{"max_lease_s":600}`, `{"max_exports":1}`, `{"tables":["b"]}`} {
		api.patch("/v1/keys/acme", change).is(200)
		must.Equal(t, "the exports after "+change, post(), first)
	}
	api.delete("/v1/exports/" + first[2]).is(204)
	api.delete("/v1/tables/a").is(204)
	must.Equal(t, "the exports after their table's deletion", post(), first)
	acme.post("/v1/exports", `{"table":"a"}`, "Idempotency-Key", "k").has("reason", "released")
	acme.post("/v1/exports", `{"table":"a"}`, "Idempotency-Key", "new").fails(403, "forbidden")
	acme.post("/v1/exports", `{"table":"b","lease_s":7200}`, "Idempotency-Key", "new").fails(400, "bad_request")
}

func TestARequestThatWasHeldUpDoesNothingToALaterTable(t *testing.T) {
	t.Parallel()
	api := newCaller(t, startCluster(t, 1))
	now := func() string { return api.get("/healthz").header.Get("Tidemark-Time") }
	api.createTable("t", "id")
	api.post("/v1/keys", `{"name":"acme","role":"partner","tables":["other"]}`).is(201)
	held := now()
	api.delete("/v1/tables/t").is(204)
	api.createTable("t", "id")
	for _, request := range [][3]string{
		{http.MethodPost, "/v1/keys", `{"name":"whole","role":"partner","tables":["t"]}`},
		{http.MethodPost, "/v1/keys", `{"name":"sliced","role":"partner","grants":[{"table":"t","columns":["id"]}]}`},
		{http.MethodPatch, "/v1/keys/acme", `{"tables":["t"]}`},
		{http.MethodPost, "/v1/loads", `{"table":"t","replace":true}`},
		{http.MethodPost, "/v1/snapshots", `{"name":"s","tables":["t"]}`},
		{http.MethodPost, "/v1/schedules", `{"name":"yearly","tables":["t"],"cron":"0 0 29 2 *"}`},
		{http.MethodPost, "/v1/exports", `{"table":"t"}`},
		{http.MethodPost, "/v1/exports/batch", `{"exports":[{"table":"t","format":"csv"}]}`},
		{http.MethodPost, "/v1/tables/t/split", `{"keys":[{"id":5}]}`},
	} {
		send := func(date string) answer {
			return api.do(request[0], request[1], request[2], "Idempotency-Key", "k", "Tidemark-Sent", date)
		}
		if late := send(held); !strings.Contains(late.body, "created again") || late.status != 409 {
			t.Errorf("%s got %d %s", late.asked, late.status, late.body)
		}
		await(t, request[1]+" to be made with a new date", func() bool { return send(now()).status/100 == 2 })
	}
	api.post("/v1/exports", `{"table":"t"}`, "Idempotency-Key", "k", "Tidemark-Sent", held).is(201)
}
