package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLoadTakesSeveralFilesWithFootersAndACount(t *testing.T) {
	t.Parallel()
	cluster, dir := startCluster(t, 1), t.TempDir()
	january, february := filepath.Join(dir, "january.csv"), filepath.Join(dir, "february.csv")
	noError(t, os.WriteFile(january, []byte("id,Sales\nid,amount\nann,10\nbob,25\nOslo,35\n"), 0o600))
	noError(t, os.WriteFile(february, []byte("id;Sales\namount;id\n7;cy\n7;Bonn\n"), 0o600))
	load := []string{"load", "sales", january, february, "--create", "--key", "id", "--skip-lines", "1", "--skip-footer", "1", "--expect-rows"}

	out, err := command(t, cluster, append(load, "4")...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "has 3 rows, and --expect-rows is 4. Nothing was loaded.") {
		t.Fatalf("got %v: %s", err, out)
	}
	c := newCaller(t, cluster)
	c.get("/v1/tables/sales").fails(404, "table_not_found")
	tidemark(t, cluster, append(load, "3")...)
	c.get(c.post("/v1/exports", `{"table":"sales","format":"csv"}`).is(201).text("url")).is(200).holds("id,amount\nann,10\nbob,25\ncy,7\n")
}
