package api

import (
	"context"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Recover takes a whole table for lost. The plan "done" has finished at once.
func (f *fakeCluster) Recover(_ context.Context, table base.TableID, plan string) (recovery.Report, bool, error) {
	all := base.TableSpan(table)
	lost := []meta.Recovery{{Range: base.Descriptor{Span: all}, Loss: meta.Loss{Empty: []base.Span{all}}, Plan: plan, Done: plan == "done"}}
	if plan == "" {
		return recovery.Report{Lost: lost, Plan: "p", Snapshots: []string{"night"}, Accounts: []meta.Account{{Torn: []base.Timestamp{9}, Partial: true, After: 7}}}, false, nil
	}
	return recovery.Report{Begun: lost}, true, nil
}

func TestARecoveryNeedsItsPlan(t *testing.T) {
	t.Parallel()
	const path = "/v1/tables/ledger/recovery"
	n := startNode(t, smallTable)
	must.Equal(t, "the plan", strings.TrimSpace(string(n.do("GET", path, "").want(200).body)),
		`{"plan":"p","lost":[{"sources":[],"empty":[{}],"unreadable":[],"torn":[{"ts":"9"}],"torn_after":"7","unconfirmed":[],"done":false}],"ends_exports":[],"ends_snapshots":["night"],"recovered":[]}`)
	n.do("POST", path, `{}`).wantError(400, base.BadRequest, `needs the "plan"`)
	n.do("POST", path, `{"plan":"p"}`).want(202)
	n.do("POST", path, `{"plan":"done"}`).want(200)
	n.do("GET", "/v1/tables/absent/recovery", "").wantError(404, base.TableNotFound, "absent")
}
