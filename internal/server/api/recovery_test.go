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

func (f *fakeCluster) RecoverMeta(_ context.Context, plan string, ends []meta.StatedEnd) (recovery.GroupReport, error) {
	return recovery.GroupReport{
		Loads: mapped(ends, func(e meta.StatedEnd) meta.OpenLoad { return meta.OpenLoad{ID: e.Load, Table: "t", End: e.End} }),
		Plan:  "p", Done: plan != "", Source: 3, Gone: []base.NodeID{1, 2}, Keys: []meta.Key{{Name: "app", Role: meta.Writer}}, Tables: []string{"t"},
		Fates: []meta.TableFate{{Name: "t", Fate: meta.TableFound}}, InDoubt: []recovery.InDoubt{{Table: "t", First: []byte(`{"id":1}`), Last: []byte(`{"id":2}`)}},
	}, nil
}

func TestTheOperatorsWordOnLoadsReachesTheRecovery(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	const want = `"loads":[{"id":"t@1","table":"t","used":false,"end":"finished"},{"id":"t@2","table":"t","used":false,"end":"unfinished"},{"id":"t@3","table":"t","used":false,"end":"unfinished"}]`
	for _, request := range [][3]string{{"GET", "?finished=t@1&unfinished=t@2,t@3"}, {"POST", "", `{"plan":"p","finished":["t@1"],"unfinished":["t@2","t@3"]}`}} {
		must.Equal(t, "the loads are in the answer to "+request[0], strings.Contains(string(n.do(request[0], "/v1/recovery"+request[1], request[2]).want(200).body), want), true)
	}
}

func TestARecoveryOfTheMetaGroupNeedsItsPlan(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	must.Equal(t, "the plan", strings.TrimSpace(string(n.do("GET", "/v1/recovery", "").want(200).body)),
		`{"plan":"p","done":false,"source":3,"gone":[1,2],"keys":[{"name":"app","role":"writer"}],"tables":["t"],"table_changes":[{"table":"t","change":"found"}],`+
			`"in_doubt":[{"transaction":"0-0","table":"t","first_key":{"id":1},"last_key":{"id":2}}],"ends_exports":[],"ends_snapshots":[]}`)
	n.do("POST", "/v1/recovery", `{}`).wantError(400, base.BadRequest, `needs the "plan"`)
	n.do("POST", "/v1/recovery", `{"plan":"p"}`).want(200)
}
