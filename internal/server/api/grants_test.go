package api

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnOldViewShowsNoTableByAGrantThatHasEnded(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	partner := n.withNewKey(`{"name":"acme","role":"partner","tables":["ledger"]}`)
	old := must.Get(n.cluster.View())
	n.cluster.data.Change(func(c *meta.Catalog) { c.Keys[len(c.Keys)-1].Tables = nil })
	n.cluster.set(func() { n.cluster.stale = old })
	partner.do("GET", "/v1/tables/ledger", "").wantError(403, base.Forbidden, "may not use")
}
