package api

import (
	"context"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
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
	n.as("").do("DELETE", e.URL, "").wantError(403, base.Forbidden, "has ended")

	n.data.Change(func(c *meta.Catalog) {
		c.Exports = slices.Clone(c.Exports)
		c.Exports[0].Ended = base.EndReleased
	})
	n.as("").do("DELETE", e.URL, "").want(204)
}

// rotatingOnce is a cluster that keeps the outcome of its first rotation.
type rotatingOnce struct {
	*fakeCluster
	made atomic.Pointer[[32]byte]
}

func (r *rotatingOnce) RotateKey(_ context.Context, _ *meta.Origin, rotation meta.Rotation) (meta.Key, error) {
	r.made.CompareAndSwap(nil, &rotation.Hash)
	if *r.made.Load() != rotation.Hash {
		return meta.Key{}, base.Errorf(base.AlreadyExists, "its secret cannot be shown again")
	}
	return meta.Key{Name: rotation.Name, Role: meta.Partner}, nil
}

func TestARotationIsRepeatedAtANodeThatHasTheNextClusterSecret(t *testing.T) {
	t.Parallel()
	n, next := startNode(t, smallTable), []byte("the next secret")
	cluster := &rotatingOnce{fakeCluster: n.cluster}
	rotateAt := func(own, other []byte) string {
		cfg := n.server.Config
		cfg.Cluster, cfg.Secret, cfg.OtherSecret, cfg.Metrics = cluster, own, other, prometheus.NewRegistry()
		at := *n
		at.web = httptest.NewServer(New(cfg))
		defer at.web.Close()
		return decoded[client.Key](at.do("POST", "/v1/keys/acme/rotate", `{}`, dated("r")...).want(200)).Key
	}
	first := rotateAt(testSecret, next)
	must.Equal(t, "the repeat's secret", rotateAt(next, testSecret), first)
}
