package e2e

import "testing"

// iconv stops at the marker's bad bytes, so DuckDB must find no dialect that fits the text before those.
func TestAFailedStreamFailsDuckDBBehindIconv(t *testing.T) {
	t.Parallel()
	needTool(t, "duckdb")
	needTool(t, "iconv")
	cluster := startCluster(t, 1)
	newCaller(t, cluster).post("/v1/tables", accountsTable("t")).is(201)
	takes := func(table, filter string) bool {
		const verdict = `if tidemark pull $TABLE --format csv -o - | $FILTER | duckdb -c "FROM read_csv('/dev/stdin')" >/dev/null 2>&1; then echo taken; fi`
		return shell(t, cluster, []string{"TABLE=" + table, "FILTER=" + filter}, verdict) != ""
	}
	const iconv = "iconv -f UTF-8 -t UTF-8"
	if !takes("t", iconv) || takes("missing", "cat") {
		t.Fatal("DuckDB refuses a whole stream, or takes a failed one with no filter")
	}
	if takes("missing", iconv) {
		t.Error("DuckDB takes the output of a pull that failed")
	}
}
