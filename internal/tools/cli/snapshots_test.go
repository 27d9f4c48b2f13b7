package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// A node of release 0.2 answers with the snapshot that has the name, whatever its tables are.
func TestASnapshotThatLacksATableIsNoSuccess(t *testing.T) {
	cluster, _ := useFakeCluster(t)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/snapshots" {
			cluster.Nodes[0].Config.Handler.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"name":"nightly","tables":["ledger"]}`)
	}))
	defer node.Close()
	t.Setenv("TIDEMARK_URL", node.URL)
	runLine(t, exitOK, "snapshots create nightly --tables ledger")
	if _, stderr := runLine(t, exitFailure, "snapshots create nightly --tables ledger,fees"); !strings.Contains(stderr, "without the table fees") {
		t.Errorf("it said %q", stderr)
	}
}
