package api

import (
	"io"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestAPendingChangeToAKeySaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.cluster.set(func() { n.cluster.failure = &base.PendingError{WaitingFor: []base.NodeID{2, 3}} })
	changed := string(n.do("PATCH", "/v1/keys/acme", `{"grants":[]}`).want(202).body)
	rotated := string(n.do("POST", "/v1/keys/acme/rotate", `{}`).want(202).body)
	if !strings.Contains(changed, `"waiting_for":[2,3]`) || !strings.Contains(rotated, `"waiting_for":[2,3]`) || !strings.Contains(rotated, `"key":"tm_`) {
		t.Errorf("got %s and %s", changed, rotated)
	}
}

func TestADownloadIsBrokenOffWhenItsSecretEnds(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Nodes[1].Lagging.Store(true) // so the download waits at the second range
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.SecretIDsSince })
	e := n.export("ndjson")
	body := n.open(t.Context(), e.URL, "identity")
	n.data.Change(func(c *meta.Catalog) { c.Keys = []meta.Key{{ID: c.Keys[0].ID, Name: "admin", Role: meta.Admin}} })
	eventually(t, "the download has ended", func() bool { return n.server.downloads.Used() == 0 })
	if got, err := io.ReadAll(body); err == nil {
		t.Errorf("it ended cleanly after %d bytes", len(got))
	}
	n.as("").do("GET", e.URL, "").wantError(403, base.Forbidden, "has ended")
}
