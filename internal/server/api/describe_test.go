package api

import (
	"context"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// leaderless is a cluster whose meta group cannot be reached.
type leaderless struct{ *fakeCluster }

func (leaderless) Refresh(context.Context) (*meta.View, error) {
	return nil, base.Errorf(base.Unavailable, "the meta group has no leader")
}

func TestWithoutAMetaLeaderKnownExportsAreDescribedAndOthersGet503(t *testing.T) {
	n := startNode(t, smallTable)
	export := n.export("ndjson")
	n.server.Cluster = leaderless{n.cluster}
	n.do(http.MethodGet, "/v1/exports/"+export.ID, "").want(http.StatusOK)
	n.do(http.MethodGet, "/v1/exports/unheard-of/pieces?offset=0", "").wantError(http.StatusServiceUnavailable, base.Unavailable, "no leader")
}

func TestAnExportThatWasEndedThroughAnotherNodeIsDescribedAsEnded(t *testing.T) {
	n := startNode(t, smallTable)
	export := n.export("ndjson")
	before := must.Get(n.cluster.View())
	must.Do(n.cluster.ReleaseExport(t.Context(), meta.ExportID(export.ID), "its hash"))
	n.cluster.set(func() { n.cluster.stale = before })
	got := decoded[client.Export](n.do(http.MethodGet, "/v1/exports/"+export.ID, "").want(http.StatusOK))
	must.Equal(t, "the state and the hash", got.State+", "+got.SHA256, "released, its hash")
}
