package e2e

import (
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

const accountRows = 4000

func lineChecksum(file string) string {
	var sum uint64
	for line := range strings.Lines(file) {
		sum += uint64(crc32.ChecksumIEEE([]byte(line)))
	}
	return fmt.Sprintf("%016x", sum)
}

// createAccounts makes a table of four ranges, and returns its NDJSON.
func createAccounts(c caller, table string) string {
	c.post("/v1/tables", accountsTable(table)).is(201)
	c.post("/v1/tables/"+table+"/split", `{"keys":[{"id":1000},{"id":2000},{"id":3000}]}`).is(204)
	return overwriteAccounts(c, table, 1)
}

func overwriteAccounts(c caller, table string, balance int) string {
	var file strings.Builder
	var ops []string
	for id := range accountRows {
		row := fmt.Sprintf(`{"id":%d,"balance":%d,"memo":"%0200d"}`, id, balance, id)
		file.WriteString(row + "\n")
		ops = append(ops, putOp(table, row))
	}
	c.txn(ops...).is(200)
	return file.String()
}

// awaitEnd waits until a download URL says that its export has ended. HEAD does not keep it alive.
func awaitEnd(c caller, url, reason string) {
	c.t.Helper()
	await(c.t, "the export to end with the reason "+reason, func() bool { return c.do(http.MethodHead, url, "").status == 410 })
	c.get(url).expired(reason)
}

func testDownloads(t *testing.T, c caller) {
	file := createAccounts(c, "pulled")
	e := c.post("/v1/exports", `{"table":"pulled"}`).is(201).has("state", "active").has("format", "ndjson").
		has("rows", fmt.Sprint(accountRows)).has("bytes", fmt.Sprint(len(file))).has("checksum", lineChecksum(file))
	path, urls := "/v1/exports/"+e.text("id"), e.urls()
	expires, err := time.Parse(time.RFC3339, e.text("expires_at"))
	if err != nil || time.Until(expires).Round(time.Hour) != 8*time.Hour || len(urls) != 3 || urls[0] != e.text("url") ||
		!strings.HasSuffix(urls[0], "/pulled-"+e.text("id")+".ndjson") {
		t.Fatalf("the export is %s", e.body)
	}
	overwriteAccounts(c, "pulled", 22)
	if later := c.txn(deleteOp("pulled", 0), putOp("pulled", `{"id":-1}`)).is(200); later.number("ts") <= e.number("snapshot_ts") {
		t.Errorf("a later write has %s, and the export %s", later.body, e.body)
	}

	anonymous := c.withKey("")
	for _, url := range urls {
		anonymous.get(url).is(200).holds(file)
		anonymous.get(url, "Range", "bytes=1234-700000").is(206).holds(file[1234:700001])
		token := c.get(path+"/token?offset=300").is(200).has("last_key", `{"id":0}`).has("snapshot_ts", e.text("snapshot_ts"))
		anonymous.get(url + "?resume=" + token.text("token")).is(200).holds(file[300:])
	}
	decoder, err := zstd.NewReader(nil)
	noError(t, err)
	defer decoder.Close()
	if got, err := decoder.DecodeAll([]byte(anonymous.get(urls[1]+"?offset=5", "Accept-Encoding", "zstd").is(200).body), nil); err != nil || string(got) != file[5:] {
		t.Errorf("zstd gave %d bytes, %v", len(got), err)
	}
	var paged string
	for i, query := 0, ""; ; i++ {
		page := anonymous.get(urls[i%3] + "?page_bytes=100000" + query).is(200)
		paged += page.body
		if len(page.body) > 100_000 || !strings.HasSuffix(page.body, "\n") {
			t.Fatalf("page %d has %d bytes", i, len(page.body))
		}
		if page.header.Get("Tidemark-Complete") == "true" {
			break
		}
		query = "&resume=" + page.header.Get("Tidemark-Resume-Token")
	}
	if paged != file {
		t.Errorf("the pages hold %d bytes, not the file's %d", len(paged), len(file))
	}
	await(t, "held_bytes to count every old row once", func() bool { return c.get(path).number("held_bytes") == uint64(len(file)) })

	c.delete(path).is(204)
	c.delete(path).is(204)
	for _, url := range urls {
		awaitEnd(anonymous, url, "released")
	}
	anonymous.delete(urls[2]).is(204)
	c.get(path).is(200).has("state", "released")
	c.get("/v1/exports/unknown").fails(404, "export_not_found")
}

func testProgress(t *testing.T, c caller) {
	file := createAccounts(c, "confirmed")
	e := c.post("/v1/exports", `{"table":"confirmed"}`).is(201)
	path, offset := "/v1/exports/"+e.text("id"), len(file)*6/10
	overwriteAccounts(c, "confirmed", 2)
	await(t, "old rows to be held", func() bool { return c.get(path).number("held_bytes") == uint64(len(file)) })
	c.post(path+"/progress", fmt.Sprintf(`{"offset":%d}`, offset)).is(204)
	c.post(path+"/progress", `{"offset":1}`).is(204)
	await(t, "confirmed rows to be let go", func() bool { return c.get(path).number("held_bytes") < uint64(offset) })
	for _, url := range e.urls() {
		c.get(fmt.Sprint(url, "?offset=", offset)).is(200).holds(file[offset:])
		if below := c.get(url, "Range", "bytes=0-99"); below.status == 206 {
			below.holds(file[:100])
		} else {
			below.expired("released")
		}
	}
	c.get(fmt.Sprint(path, "/token?offset=", offset)).is(200)
	c.get(path).has("state", "active")
	c.delete(path).is(204)
}

func testEndings(_ *testing.T, c caller) {
	file := createAccounts(c, "ending")
	exports := map[string]answer{
		"lease":  c.post("/v1/exports", `{"table":"ending","lease_s":1}`).is(201),
		"idle":   c.post("/v1/exports", `{"table":"ending","idle_s":1}`).is(201),
		"budget": c.post("/v1/exports", `{"table":"ending","storage_budget_bytes":100000}`).is(201),
	}
	survivor := c.post("/v1/exports", `{"table":"ending"}`).is(201)
	overwriteAccounts(c, "ending", 2)
	for reason, e := range exports {
		for _, url := range e.urls() {
			awaitEnd(c, url, reason)
		}
		c.delete(e.text("url")).is(204)
		c.get("/v1/exports/"+e.text("id")).is(200).has("state", "expired")
		c.get(e.text("url")).expired(reason)
	}
	c.get(survivor.text("url")).is(200).holds(file)
	c.delete(survivor.text("url")).is(204)
}

func testIdleness(t *testing.T, c caller) {
	file := createAccounts(c, "slow")
	open := func() (url string, body io.ReadCloser) {
		url = c.post("/v1/exports", `{"table":"slow","idle_s":2}`).is(201).text("url")
		// A connection that has carried a fast download has buffers that would take the whole file.
		resp, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
		noError(t, err)
		return url, resp.Body
	}
	stalledURL, stalled := open()
	defer stalled.Close()
	slowURL, slow := open()
	defer slow.Close()
	var got strings.Builder
	for range 50 {
		_, err := io.CopyN(&got, slow, 12_000)
		noError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	c.do(http.MethodHead, slowURL, "").is(200)
	if _, err := io.Copy(&got, slow); err != nil || got.String() != file {
		t.Errorf("a slow reader got %d bytes, %v", got.Len(), err)
	}
	c.delete(slowURL).is(204)

	awaitEnd(c, stalledURL, "idle")
	if prefix, err := io.ReadAll(stalled); err == nil || !strings.HasPrefix(file, string(prefix)) {
		t.Errorf("a stalled reader got %d bytes, %v; want a right prefix and an error", len(prefix), err)
	}
}

func testSnapshots(t *testing.T, c caller) {
	files := map[string]string{"first": createAccounts(c, "first"), "second": createAccounts(c, "second")}
	const request = `{"name":"nightly","tables":["first","second"],"lease_s":600}`
	snapshot := c.post("/v1/snapshots", request).is(201).has("name", "nightly")
	ts := snapshot.text("snapshot_ts")
	c.txn(deleteOp("first", 1), deleteOp("second", 1)).is(200)
	c.post("/v1/snapshots", request).is(200).has("snapshot_ts", ts)
	if list := c.get("/v1/snapshots").is(200).text("snapshots"); !strings.Contains(list, `"nightly"`) {
		t.Errorf("the snapshots are %s", list)
	}
	c.delete("/v1/tables/first").fails(409, "in_use")
	c.post("/v1/snapshots", `{"name":"other","tables":["absent"]}`).fails(404, "table_not_found")
	c.post("/v1/exports", `{"table":"first","snapshot":"absent"}`).fails(404, "snapshot_not_found")
	c.delete("/v1/snapshots/absent").fails(404, "snapshot_not_found")

	urls := map[string]string{}
	for table := range files {
		e := c.post("/v1/exports", `{"table":"`+table+`","snapshot":"nightly"}`).is(201).has("snapshot_ts", ts)
		if expires, err := time.Parse(time.RFC3339, e.text("expires_at")); err != nil || time.Until(expires) > 601*time.Second {
			t.Errorf("the export outlasts its snapshot: %s", e.body)
		}
		urls[table] = e.text("url")
	}
	c.delete("/v1/snapshots/nightly").is(204)
	c.post("/v1/snapshots", request).expired("released")
	c.post("/v1/exports", `{"table":"first","snapshot":"nightly"}`).expired("released")
	for table, url := range urls {
		c.get(url).is(200).holds(files[table])
		c.delete(url).is(204)
	}

	const brief = `{"name":"brief","tables":["first"],"lease_s":1}`
	c.post("/v1/snapshots", brief).is(201)
	await(t, "the snapshot's lease to end", func() bool { return c.post("/v1/snapshots", brief).status != 200 })
	c.post("/v1/exports", `{"table":"first","snapshot":"brief"}`).expired("lease")
}
