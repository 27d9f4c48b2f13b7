package e2e

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestPyarrowFiltersOnUUIDsAndDocuments(t *testing.T) {
	t.Parallel()
	python := needTool(t, cmp.Or(os.Getenv("TIDEMARK_DATA_PYTHON"), "the Python in TIDEMARK_DATA_PYTHON"))
	cluster := startCluster(t, 1)
	newCaller(t, cluster).post("/v1/tables", eventsTable("events")).is(201)
	putEvents(t, newClient(t, cluster, client.Config{}), eventRows(28))
	const script = `
import os, pyarrow, pyarrow.parquet as pq
rows = pq.read_table("events.parquet", arrow_extensions_enabled=False).to_pylist()
for way, options in ("the manual's way", {"arrow_extensions_enabled": False}), ("plainly", {}):
    for column in "id", "doc":
        value = next(row[column] for row in rows if row[column])
        try:
            found = pq.read_table("events.parquet", filters=[(column, "=", value)], **options).num_rows
            print(way, "right" if found == sum(row[column] == value for row in rows) else "wrong", flush=True)
        except pyarrow.ArrowNotImplementedError as error:
            print(way, error, flush=True)
os._exit(0)  # pyarrow's threads can abort an interpreter that is shutting down`
	got := shell(t, cluster, []string{"PYTHON=" + python, "SCRIPT=" + script}, `tidemark pull events -o events.parquet; "$PYTHON" -c "$SCRIPT"`)
	if strings.Count(got, "the manual's way right\n") != 2 || strings.Contains(got, "wrong") {
		t.Fatalf("pyarrow said:\n%s", got)
	}
	known.Bug(t, "pyarrow-filters", func() error {
		if strings.Count(got, "plainly right\n") != 2 {
			return known.Broken("pyarrow said:\n%s", got)
		}
		return nil
	})
}
