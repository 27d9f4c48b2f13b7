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

func (l leaderless) LookupExport(ctx context.Context, _ meta.ExportID, _ meta.Purpose) (meta.Export, error) {
	_, err := l.Refresh(ctx)
	return meta.Export{}, err
}

// The node may have been frozen with its clocks, and its view may be of any age.
func TestWithoutAMetaLeaderNoExportIsServedOrCalledActive(t *testing.T) {
	n := startNode(t, smallTable)
	export, ended := n.export("ndjson"), n.export("csv")
	n.do(http.MethodDelete, ended.URL, "").want(http.StatusNoContent)
	n.server.Cluster = leaderless{n.cluster}
	for _, path := range []string{export.ID, export.ID + "/pieces", export.ID + "/token", "unheard-of/pieces?offset=0"} {
		n.do(http.MethodGet, "/v1/exports/"+path, "").wantError(http.StatusServiceUnavailable, base.Unavailable, "no leader")
	}
	n.do(http.MethodGet, export.URL, "").want(http.StatusServiceUnavailable)
	n.do(http.MethodGet, ended.URL, "").want(http.StatusGone)
}

func TestWithoutAMetaLeaderNoRowIsRefusedForItsColumns(t *testing.T) {
	n := startNode(t, smallTable)
	n.server.Cluster = leaderless{n.cluster}
	n.do(http.MethodGet, "/v1/tables/ledger/row?new_key=1", "").wantError(http.StatusServiceUnavailable, base.Unavailable, "no leader")
}

func TestAnExportThatWasEndedThroughAnotherNodeIsDescribedAsEnded(t *testing.T) {
	n := startNode(t, smallTable)
	export := n.export("ndjson")
	before := must.Get(n.cluster.View())
	must.Do(n.cluster.ReleaseExport(t.Context(), meta.ExportID(export.ID), "its hash", false))
	n.cluster.set(func() { n.cluster.stale = before })
	got := decoded[client.Export](n.do(http.MethodGet, "/v1/exports/"+export.ID, "").want(http.StatusOK))
	must.Equal(t, "the state and the hash", got.State+", "+got.SHA256, "released, its hash")
}
