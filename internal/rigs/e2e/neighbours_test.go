package e2e

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAnExportNodeBesideLiveTrafficHasAPace(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1})
	c := newChurn(t, cluster, 100, 256, 1, 0)
	share := func() float64 {
		share, err := metricOf(t.Context(), cluster, cluster.ExportNodes()[0], "tidemark_governor_share_millicores")
		noError(t, err)
		return share
	}
	c.until("a pace", func() bool { return c.write(0.1) > 0 && share() > 0 })
	c.wantFile(c.export(client.ExportRequest{}))
	c.until("the pace to be lifted", func() bool { return share() < 0 })
}
