package api

import (
	"context"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (f *fakeCluster) SetLabel(_ context.Context, change meta.SetLabel) error {
	f.data.Change(func(c *meta.Catalog) { c.Tables[0].Label = change.Label })
	return nil
}

func TestAWriterLabelsItsOwnTables(t *testing.T) {
	t.Parallel()
	const path = "/v1/tables/ledger/label"
	n := startNode(t, smallTable)
	n.do("GET", path, "").wantError(400, base.BadRequest, "finish the upgrade")
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.LabelsSince })
	writer := n.withNewKey(`{"name":"app","role":"writer","tables":["ledger"]}`)
	writer.do("PUT", path, `{"label":"monday"}`).want(204)
	writer.do("PUT", path, `{"label":"`+strings.Repeat("x", longestLabel+1)+`"}`).wantError(400, base.BadRequest, "256 bytes")
	writer.do("PUT", "/v1/tables/other/label", `{"label":""}`).wantError(403, base.Forbidden, "other")
	must.Equal(t, "the label", strings.TrimSpace(string(writer.do("GET", path, "").want(200).body)), `{"label":"monday"}`)
}
