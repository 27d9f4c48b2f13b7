package api

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// A node that was frozen with its clocks takes its old view for a current one.
func TestAnOldViewServesNoEndedExportAndNoDeletedKey(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	doomed := n.withNewKey(`{"name":"doomed","role":"admin"}`)
	ended, active := n.export("csv"), n.export("ndjson")
	old := must.Get(n.cluster.View())
	n.do("DELETE", "/v1/exports/"+ended.ID, "").want(204)
	n.delete("/v1/keys/doomed").want(204)
	freeze := func() { n.cluster.set(func() { n.cluster.stale = old }) }

	freeze()
	n.do("GET", active.URL, "").want(200)
	freeze()
	n.do("HEAD", ended.URL, "").want(410)
	for _, path := range []string{ended.URL, "/v1/exports/" + ended.ID + "/pieces", "/v1/exports/" + ended.ID + "/token"} {
		freeze()
		n.do("GET", path, "").wantError(410, base.SnapshotExpired, "released")
	}
	freeze()
	doomed.do("DELETE", "/v1/exports/"+active.ID, "").wantError(401, base.Unauthorized, "deleted")
	for _, path := range []string{
		"/v1/exports/" + active.ID + "/pieces", "/v1/exports/" + active.ID + "/token",
		"/v1/tables", "/v1/tables/ledger", "/v1/tables/ledger/ranges", "/v1/exports", "/v1/exports/" + active.ID,
		"/v1/snapshots", "/v1/schedules", "/v1/keys", "/v1/status", "/metrics", profilesPath,
	} {
		freeze()
		doomed.do("GET", path, "").wantError(401, base.Unauthorized, "deleted")
		n.do("GET", path, "").want(200)
	}
}
