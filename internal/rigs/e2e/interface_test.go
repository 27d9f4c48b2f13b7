package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// TestInterface holds a real cluster to docs/http.md. Each case has tables of its own.
// It runs alone: its caller accepts no 503 or 504, and those are the right answers of a node that other tests have starved.
func TestInterface(t *testing.T) {
	cluster := startCluster(t, 3, "--split-bytes", "262144")
	cases := map[string]func(*testing.T, caller){
		"tables": testTables, "values": testValues, "transactions": testTransactions, "repeats": testRepeats,
		"limits": testLimits, "keys": testKeys, "downloads": testDownloads, "progress": testProgress,
		"endings": testEndings, "idleness": testIdleness, "snapshots": testSnapshots,
	}
	// Most cases wait for clocks, so they all run at once however few cores there are.
	var running sync.WaitGroup
	for name, test := range cases {
		running.Go(func() { t.Run(name, func(t *testing.T) { test(t, newCaller(t, cluster)) }) })
	}
	running.Wait()
	if t.Failed() {
		return
	}
	c := newCaller(t, cluster)
	await(t, "nothing to be pinned, kept or cached", func() bool {
		status := c.get("/v1/status").is(200)
		return status.number("snapshots")+status.number("history_bytes")+status.number("cache_bytes")+status.number("under_replicated") == 0
	})
	if nodes := c.get("/v1/status").text("nodes"); strings.Count(nodes, `"state":"up"`) != 3 {
		t.Errorf("the nodes are %s", nodes)
	}
	c.withKey("").post("/v1/init", "").fails(401, "unauthorized")
	c.withKey(initProof(t, cluster)).post("/v1/init", "").fails(409, "already_exists")
}

func accountsTable(name string) string {
	return `{"name":"` + name + `","primary_key":["id"],"columns":[{"name":"id","type":"int64"},` +
		`{"name":"balance","type":"int64","nullable":true},{"name":"memo","type":"string","nullable":true}]}`
}

func putOp(table, row string) string { return `{"op":"put","table":"` + table + `","row":` + row + `}` }

func deleteOp(table string, id int) string {
	return fmt.Sprintf(`{"op":"delete","table":%q,"key":{"id":%d}}`, table, id)
}

func addOp(table string, id int, delta int64) string {
	return fmt.Sprintf(`{"op":"add","table":%q,"key":{"id":%d},"column":"balance","delta":%d}`, table, id, delta)
}

func ifVersion(op, version string) string { return op[:len(op)-1] + `,"if_version":"` + version + `"}` }

func testTables(t *testing.T, c caller) {
	c.post("/v1/tables", accountsTable("made")).is(201)
	c.post("/v1/tables", accountsTable("made")).is(200)
	c.post("/v1/tables", strings.Replace(accountsTable("made"), "memo", "note", 1)).fails(409, "already_exists")
	c.get("/v1/tables/made").is(200).has("primary_key", `["id"]`)
	if list := c.get("/v1/tables").is(200).text("tables"); !strings.Contains(list, `"made"`) {
		t.Errorf("the tables are %s", list)
	}
	c.txn(putOp("made", `{"id":1}`)).is(200)
	e := c.post("/v1/exports", `{"table":"made"}`).is(201)
	c.delete("/v1/tables/made").fails(409, "in_use")
	c.delete(e.text("url")).is(204)
	c.delete("/v1/tables/made").is(204)
	for range c.urls {
		c.get("/v1/tables/made/row?id=1").fails(404, "table_not_found")
	}
	c.txn(putOp("made", `{"id":1}`)).fails(404, "table_not_found")
	c.post("/v1/exports", `{"table":"made"}`).fails(404, "table_not_found")
	c.delete("/v1/tables/made").fails(404, "table_not_found")
	c.get(e.text("url")).expired("released")

	c.post("/v1/tables", accountsTable("made")).is(201)
	for range c.urls {
		c.get("/v1/tables/made/row?id=1").fails(404, "row_not_found")
	}
	for format, want := range map[string]string{"ndjson": "", "csv": "id,balance,memo\n"} {
		empty := c.post("/v1/exports", `{"table":"made","format":"`+format+`"}`).is(201).has("rows", "0")
		c.get(empty.text("url")).is(200).holds(want)
		c.delete(empty.text("url")).is(204)
	}
}

func testValues(_ *testing.T, c caller) {
	c.post("/v1/tables", `{"name":"typed","primary_key":["s","at","n"],"columns":[
		{"name":"s","type":"string"},{"name":"at","type":"timestamp"},{"name":"n","type":"int64"},
		{"name":"d","type":"decimal","scale":3},{"name":"f","type":"float64"},{"name":"b","type":"bool"},
		{"name":"m","type":"string","nullable":true}]}`).is(201)
	c.txn(
		putOp("typed", `{"s":"a\u0000","at":"2027-01-05T00:00:00Z","n":0,"d":"0","f":0.5,"b":true,"m":"\\."}`),
		putOp("typed", `{"s":"a","at":"2027-01-05T02:00:00.5+02:00","n":9223372036854775807,"d":"1.5","f":1e21,"b":true,"m":"<é>\t\"x\",\n\u001f"}`),
		putOp("typed", `{"s":"a","at":"2027-01-05T00:00:00.5Z","n":-1,"d":"-0.001","f":100,"b":false,"m":""}`),
		putOp("typed", `{"s":"","at":"1969-12-31T23:59:59Z","n":1,"d":"7","f":1e-7,"b":false}`),
		`{"op":"add","table":"typed","key":{"s":"","at":"1969-12-31T23:59:59Z","n":1},"column":"d","delta":"0.25"}`,
	).is(200)
	rows := []string{
		`{"s":"","at":"1969-12-31T23:59:59.000000Z","n":1,"d":"7.250","f":1e-7,"b":false,"m":null}`,
		`{"s":"a","at":"2027-01-05T00:00:00.500000Z","n":-1,"d":"-0.001","f":100,"b":false,"m":""}`,
		`{"s":"a","at":"2027-01-05T00:00:00.500000Z","n":9223372036854775807,"d":"1.500","f":1e+21,"b":true,"m":"<é>\t\"x\",\n\u001f"}`,
		`{"s":"a\u0000","at":"2027-01-05T00:00:00.000000Z","n":0,"d":"0.000","f":0.5,"b":true,"m":"\\."}`,
	}
	c.get("/v1/tables/typed/row?s=&at=1969-12-31T23:59:59Z&n=1").is(200).has("row", rows[0])
	c.get("/v1/tables/typed/row?s=a%00&at=2027-01-05T01:00:00%2B01:00&n=0").is(200).has("row", rows[3])
	for format, want := range map[string]string{
		"ndjson": strings.Join(rows, "\n") + "\n",
		"csv": "s,at,n,d,f,b,m\n" +
			"\"\",1969-12-31T23:59:59.000000Z,1,7.250,1e-7,false,\n" +
			"a,2027-01-05T00:00:00.500000Z,-1,-0.001,100,false,\"\"\n" +
			"a,2027-01-05T00:00:00.500000Z,9223372036854775807,1.500,1e+21,true,\"<é>\t\"\"x\"\",\n\x1f\"\n" +
			"a\x00,2027-01-05T00:00:00.000000Z,0,0.000,0.5,true,\"\\.\"\n",
	} {
		e := c.post("/v1/exports", `{"table":"typed","format":"`+format+`"}`).is(201).has("rows", "4").has("checksum", lineChecksum(want))
		c.get(e.text("url")).is(200).holds(want)
		c.get(fmt.Sprint("/v1/exports/", e.text("id"), "/token?offset=", len(want)-1)).is(200).
			has("last_key", `{"s":"a","at":"2027-01-05T00:00:00.500000Z","n":9223372036854775807}`)
		c.delete(e.text("url")).is(204)
	}
	c.txn(putOp("typed", `{"s":"","at":"2027-01-05T00:00:00Z","n":1,"d":"0.0001","f":0,"b":false}`)).fails(400, "bad_request")
}

func testTransactions(t *testing.T, c caller) {
	c.post("/v1/tables", accountsTable("left")).is(201)
	c.post("/v1/tables", accountsTable("right")).is(201)
	row := func(table string, id int) answer { return c.get(fmt.Sprint("/v1/tables/", table, "/row?id=", id)) }

	first := c.txn(
		ifVersion(putOp("left", `{"id":1,"balance":10,"memo":"a"}`), "0"), ifVersion(addOp("left", 1, 5), "0"),
		putOp("right", `{"id":1,"balance":9223372036854775806}`), putOp("right", `{"id":2}`),
		putOp("left", `{"id":3}`), deleteOp("left", 3), deleteOp("left", 4),
	).is(200)
	v1 := first.text("ts")
	row("left", 3).fails(404, "row_not_found")

	for op, code := range map[string]string{
		addOp("right", 1, 2): "overflow", addOp("right", 2, 1): "condition_failed", addOp("right", 9, 1): "condition_failed",
		ifVersion(deleteOp("right", 1), "0"): "condition_failed", ifVersion(deleteOp("right", 9), v1): "condition_failed",
	} {
		c.txn(addOp("left", 1, 100), op).fails(409, code)
	}
	c.txn(addOp("left", 1, 100), putOp("right", `{"id":1,"nope":1}`)).fails(400, "bad_request")
	row("left", 1).is(200).has("row", `{"id":1,"balance":15,"memo":"a"}`).has("version", v1)

	second := c.txn(ifVersion(putOp("left", `{"id":1,"balance":0}`), v1), addOp("right", 1, 1)).is(200)
	row("left", 1).has("row", `{"id":1,"balance":0,"memo":null}`).has("version", second.text("ts"))
	row("right", 1).has("row.balance", "9223372036854775807").has("version", second.text("ts"))
	if noWrite := c.txn(deleteOp("left", 4)).is(200); first.number("ts") >= second.number("ts") || second.number("ts") >= noWrite.number("ts") {
		t.Errorf("the timestamps do not rise: %s, %s, %s", first.body, second.body, noWrite.body)
	}
}

func testRepeats(_ *testing.T, c caller) {
	c.post("/v1/tables", accountsTable("once")).is(201)
	version := c.txn(putOp("once", `{"id":1,"balance":0}`)).is(200).text("ts")
	body := txnBody(ifVersion(addOp("once", 1, 1), version))
	ts := c.post("/v1/txn", body, "Idempotency-Key", "k").is(200).text("ts")
	for range c.urls {
		c.post("/v1/txn", body, "Idempotency-Key", "k").is(200).has("ts", ts)
	}
	c.post("/v1/txn", txnBody(addOp("once", 1, 10)), "Idempotency-Key", "k").is(200)
	c.get("/v1/tables/once/row?id=1").has("row.balance", "11")

	id := c.post("/v1/exports", `{"table":"once"}`, "Idempotency-Key", "k").is(201).text("id")
	for range c.urls {
		c.post("/v1/exports", `{"table":"once"}`, "Idempotency-Key", "k").is(201).has("id", id)
	}
	c.delete("/v1/exports/" + id).is(204)
}

func testLimits(_ *testing.T, c caller) {
	c.post("/v1/tables", accountsTable("large")).is(201)
	c.post("/v1/tables", `{"name":"named","primary_key":["k"],"columns":[{"name":"k","type":"string"}]}`).is(201)
	rowOf := func(id, memoBytes int) string {
		return fmt.Sprintf(`{"id":%d,"balance":0,"memo":"%s"}`, id, strings.Repeat("x", memoBytes))
	}
	var small, large []string
	for id := range 10_001 {
		small = append(small, putOp("large", rowOf(100+id, 0)))
	}
	for id := range 17 {
		large = append(large, putOp("large", rowOf(id, 1_000_000)))
	}
	c.txn(small...).fails(413, "too_large")
	c.txn(large...).fails(413, "too_large")
	c.txn(putOp("large", rowOf(0, 1<<20+1))).fails(413, "too_large")
	c.txn(putOp("named", `{"k":"`+strings.Repeat("k", 2049)+`"}`)).fails(413, "too_large")
	c.txn(putOp("named", `{"k":"`+strings.Repeat("k", 2000)+`"}`)).is(200)
	c.txn(small[1:]...).is(200)
	c.txn(large[1:]...).is(200)
	c.get("/v1/tables/large/row?id=16").is(200).has("row", rowOf(16, 1_000_000))

	e := c.post("/v1/exports", `{"table":"large"}`).is(201).has("rows", "10016")
	c.get(e.text("url") + "?page_bytes=10").is(200).holds(rowOf(1, 1_000_000) + "\n")
	var fourRows string
	for id := range 4 {
		fourRows += rowOf(1+id, 1_000_000) + "\n"
	}
	c.get(e.text("url") + "?page_bytes=99999999").is(200).holds(fourRows)
	e.has("checksum", lineChecksum(c.get(e.text("url")).is(200).body))
	c.delete(e.text("url")).is(204)
}

func testKeys(t *testing.T, c caller) {
	c.post("/v1/tables", accountsTable("shared")).is(201)
	newKey := func(request string) caller { return c.withKey(c.post("/v1/keys", request).is(201).text("key")) }
	acme := newKey(`{"name":"acme","role":"partner","tables":["shared"],"max_exports":1}`)
	rival := newKey(`{"name":"rival","role":"partner","tables":["shared"]}`)
	writer, monitor := newKey(`{"name":"app","role":"writer"}`), newKey(`{"name":"graphs","role":"monitor"}`)
	c.post("/v1/keys", `{"name":"app","role":"monitor"}`).fails(409, "already_exists")

	c.withKey("").get("/healthz").is(200)
	c.withKey("").get("/").is(200)
	c.withKey("wrong").get("/v1/status").fails(401, "unauthorized")
	writer.txn(putOp("shared", `{"id":1}`)).is(200)
	writer.get("/v1/status").fails(403, "forbidden")
	monitor.get("/metrics").is(200)
	monitor.get("/v1/tables/shared/row?id=1").fails(403, "forbidden")
	acme.get("/v1/tables/shared/row?id=1").fails(403, "forbidden")
	acme.post("/v1/exports", `{"table":"made"}`).fails(403, "forbidden")

	e := acme.post("/v1/exports", `{"table":"shared"}`, "Idempotency-Key", "k").is(201)
	if acme.post("/v1/exports", `{"table":"shared"}`).fails(429, "busy").header.Get("Retry-After") == "" {
		t.Error("a 429 has no Retry-After")
	}
	rival.get("/v1/exports/"+e.text("id")).fails(404, "export_not_found")
	rival.get("/v1/exports").is(200).has("exports", "[]")
	theirs := rival.post("/v1/exports", `{"table":"shared"}`, "Idempotency-Key", "k").is(201).has("owner", "rival")

	c.delete("/v1/keys/acme").is(204)
	for _, url := range e.urls() {
		awaitEnd(c, url, "released")
	}
	for range c.urls {
		acme.get("/v1/exports").fails(401, "unauthorized")
	}
	c.get(theirs.text("url")).is(200)
	rival.delete("/v1/exports/" + theirs.text("id")).is(204)
}
