package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func everyTypeTable(name string) string {
	return `{"name":"` + name + `","primary_key":["tenant","id"],"columns":[
		{"name":"tenant","type":"string"},{"name":"id","type":"int64"},{"name":"at","type":"timestamp","nullable":true},
		{"name":"amount","type":"decimal","scale":3,"nullable":true},{"name":"rate","type":"float64","nullable":true},
		{"name":"open","type":"bool","nullable":true},{"name":"memo","type":"string","nullable":true}]}`
}

// awkwardRows are in key order, as an export writes them. The columns' lists have different lengths, so that values meet in many ways.
func awkwardRows() (rows []string) {
	times := []string{`null`, `"0001-01-01T00:00:00.000000Z"`, `"1969-12-31T23:59:59.999999Z"`, `"9999-12-31T23:59:59.999999Z"`}
	amounts := []string{`null`, `"1.234"`, `"-0.001"`, `"0.000"`, `"99999999999999999999999999999999999.999"`}
	rates := []string{`null`, `1.234`, `1e+21`, `5e-324`, `-1.7976931348623157e+308`, `123456789012345680000`, `0`}
	flags := []string{`null`, `true`, `false`}
	memos := []string{`null`, `""`, `" "`, `"\\."`, `"NULL"`, `"a,b;c\td"`, `"\"quoted\""`, `"two\r\nlines\n"`, `"\u0000"`, "\"\ufeffé😀\"", `"007"`}
	for _, tenant := range []string{`""`, `"\u0000"`, `" acme "`, `"a,\"b\"\n"`, `"tenant"`} {
		for id := int64(-1 << 63); len(rows)%1000 != 0 || id == -1<<63; id += 1<<54 + 1 {
			i := len(rows)
			rows = append(rows, fmt.Sprintf(`{"tenant":%s,"id":%d,"at":%s,"amount":%s,"rate":%s,"open":%s,"memo":%s}`, tenant, id,
				times[i%len(times)], amounts[i%len(amounts)], rates[i%len(rates)], flags[i%len(flags)], memos[i%len(memos)]))
		}
	}
	return rows
}

// createAwkward makes a table of awkwardRows, and returns its NDJSON.
func createAwkward(c caller, table string) string {
	c.post("/v1/tables", everyTypeTable(table)).is(201)
	rows := awkwardRows()
	var ops []string
	for _, row := range rows {
		ops = append(ops, putOp(table, row))
	}
	c.txn(ops...).is(200)
	return strings.Join(rows, "\n") + "\n"
}

func TestAnExportLoadsBackIntoAnIdenticalTable(t *testing.T) {
	t.Parallel()
	cluster, dir := startCluster(t, 3, "--split-bytes=262144"), t.TempDir()
	c := newCaller(t, cluster)
	content := createAwkward(c, "original")

	for i, name := range []string{"out.ndjson", "out.csv", "out.ndjson.zst", "out.csv.zst"} {
		file, table := filepath.Join(dir, name), fmt.Sprint("copy", i)
		tidemark(t, cluster, "pull", "original", "-o", file)
		c.post("/v1/tables", everyTypeTable(table)).is(201)
		tidemark(t, cluster, "load", table, file)
		c.get(c.post("/v1/exports", `{"table":"`+table+`"}`).is(201).text("url")).is(200).holds(content)
	}
}

func TestNoCopyOfATableIsMixedWithItsLaterRows(t *testing.T) {
	t.Parallel()
	cluster, dir := startCluster(t, 1), t.TempDir()
	c := newCaller(t, cluster)
	content, files := createAwkward(c, "t"), []string{"t.ndjson.zst", "t.ndjson", "t.csv"}
	for _, name := range files {
		tidemark(t, cluster, "pull", "t", "-o", filepath.Join(dir, name))
	}
	for _, name := range files {
		c.txn(`{"op":"delete","table":"t","key":{"tenant":"","id":-9223372036854775808}}`, putOp("t", `{"tenant":"later","id":1}`)).is(200)
		tidemark(t, cluster, "load", "t", filepath.Join(dir, name), "--replace")
		c.get(c.post("/v1/exports", `{"table":"t"}`).is(201).text("url")).is(200).holds(content)
	}
}

func TestARestoreNeedsNoPlaceAmongTheExports(t *testing.T) {
	t.Parallel()
	cluster, backup := startCluster(t, 1, "--max-exports", "1"), filepath.Join(t.TempDir(), "t.ndjson.zst")
	c := newCaller(t, cluster)
	createAwkward(c, "t")
	createAwkward(c, "other")
	rows := c.post("/v1/tables/t/count", "").is(200).text("rows")
	tidemark(t, cluster, "pull", "t", "-o", backup)
	writer := c.post("/v1/keys", `{"name":"app","role":"writer"}`).is(201).text("key")
	c.post("/v1/exports", `{"table":"other"}`).is(201)
	for _, key := range [][]string{{"--replace"}, {"--key", writer, "--merge"}} {
		tidemark(t, cluster, "tables", "delete", "t")
		c.post("/v1/tables", everyTypeTable("t")).is(201)
		tidemark(t, cluster, append([]string{"load", "t", backup, "--retry-for", "10s"}, key...)...)
		c.post("/v1/tables/t/count", "").is(200).has("rows", rows)
	}
	c.post("/v1/exports", `{"table":"t"}`).fails(429, "busy")
}

func TestLoadCreateSaysThatAKeyIsNotUnique(t *testing.T) {
	t.Parallel()
	cluster, file := startCluster(t, 1), filepath.Join(t.TempDir(), "accounts.csv")
	noError(t, os.WriteFile(file, []byte("tenant,id\nacme,1\nacme,2\nbolt,1\n"), 0o600))
	out, err := command(t, cluster, "load", "accounts", file, "--create", "--key", "id").CombinedOutput()
	if err == nil || !strings.Contains(string(out), `line 4: the key {"id":1}`) {
		t.Fatalf("got %v: %s", err, out)
	}
	c := newCaller(t, cluster)
	c.get("/v1/tables/accounts").fails(404, "table_not_found")
	tidemark(t, cluster, "load", "accounts", file, "--create", "--key", "tenant,id")
	c.post("/v1/exports", `{"table":"accounts"}`).is(201).has("rows", "3")
}

func TestVerifyReadsTheParquetThatPullWrote(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	c := newCaller(t, cluster)
	content := createAwkward(c, "t")
	file := filepath.Join(t.TempDir(), "copy")
	tidemark(t, cluster, "pull", "t", "-o", file, "--format", "parquet")
	tidemark(t, cluster, "verify", file, "--checksum", lineChecksum(content))

	c.txn(putOp("t", `{"tenant":"new","id":1}`)).is(200)
	later := c.post("/v1/exports", `{"table":"t"}`).is(201).text("id")
	if out, err := command(t, cluster, "verify", file, "--export", later).CombinedOutput(); err == nil || !strings.Contains(string(out), "is not the export") {
		t.Errorf("against a later export it said %q, %v", out, err)
	}
}
