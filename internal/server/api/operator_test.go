package api

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (f *fakeCluster) Runs(context.Context) (map[base.NodeID]int64, error) {
	return map[base.NodeID]int64{2: 1_800_000_000_000_002, 1: 1_800_000_000_000_001}, f.failed()
}

func (f *fakeCluster) Vouch(_ context.Context, runs map[base.NodeID]int64) (map[base.NodeID]int64, error) {
	f.record(runs)
	return runs, f.failed()
}

func (f *fakeCluster) GiveUpNode(_ context.Context, id base.NodeID) (bool, error) {
	f.record(id)
	return id != 3, f.failed()
}

func (f *fakeCluster) OutagesWithout(_ context.Context, ids []base.NodeID) (outages []meta.Outage, _ error) {
	if len(ids) > 1 {
		outages = []meta.Outage{{Table: "ledger", Ranges: 2, WaitingFor: ids}}
	}
	return outages, f.failed()
}

func TestAVouchNamesItsProcessesExactly(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	runs := n.do("GET", "/v1/nodes/vouch", "").want(200).body
	n.do("POST", "/v1/nodes/vouch", string(runs)).want(200).wantBody(runs)
	must.Equal[any](t, "the processes vouched for", n.cluster.takeLast(), must.Get(n.cluster.Runs(t.Context())))
	n.do("POST", "/v1/nodes/vouch", "{}").wantError(400, base.BadRequest, "GET /v1/nodes/vouch")
}

func TestAGiveUpIsOnlyAcceptedUntilItIsRecorded(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	must.Equal(t, "the answer", decoded[client.GivenUp](n.do("POST", "/v1/nodes/2/give-up", "").want(200)), client.GivenUp{ID: 2, Recorded: true})
	must.Equal(t, "the answer", decoded[client.GivenUp](n.do("POST", "/v1/nodes/3/give-up", "").want(202)), client.GivenUp{ID: 3})
	n.do("POST", "/v1/nodes/0/give-up", "").wantError(404, base.NotFound, "no node 0")
}

func TestCanStopSaysWhatWouldNotServe(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	must.Equal(t, "the answer", decoded[client.StopCheck](n.do("GET", "/v1/nodes/can-stop?ids=2", "").want(200)), client.StopCheck{CanStop: true, Outages: []client.Outage{}})
	must.Equal(t, "the answer", decoded[client.StopCheck](n.do("GET", "/v1/nodes/can-stop?ids=2,3", "").want(200)),
		client.StopCheck{Outages: []client.Outage{{Table: "ledger", Ranges: 2, WaitingFor: []uint32{2, 3}}}})
	n.do("GET", "/v1/nodes/can-stop", "").wantError(400, base.BadRequest, "number")
}

func TestMaintenanceCalls(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/nodes/2/cordon", `{"for_s": 90}`).want(204)
	must.Equal(t, "the cordon", n.cluster.takeLast(), any(meta.Cordon{Node: 2, For: 90 * time.Second}))
	n.do("POST", "/v1/nodes/2/uncordon", "").want(204)
	must.Equal(t, "its end", n.cluster.takeLast(), any(meta.Cordon{Node: 2}))
	for _, body := range []string{`{}`, `{"for_s": 0}`, `{"for_s": -5}`, `{"for_s": 1e30}`} {
		n.do("POST", "/v1/nodes/2/cordon", body).wantError(400, base.BadRequest, "for_s")
	}
	must.Equal(t, "the upgrade", decoded[client.Upgrade](n.do("POST", "/v1/upgrade/finish", "").want(200)), client.Upgrade{ClusterVersion: 5, Raised: true})
}

func TestTheSecretOpensOnlyTheCallsOfARescue(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	operator, stranger := n.as(client.SecretProof(n.server.Secret)), n.as(client.SecretProof([]byte("another secret")))
	for _, call := range [][2]string{{"GET", "/v1/status"}, {"GET", "/v1/nodes/vouch"}, {"POST", "/v1/nodes/2/give-up"}} {
		operator.do(call[0], call[1], "").want(200)
		stranger.do(call[0], call[1], "").wantError(401, base.Unauthorized, "not the secret")
	}
	operator.do("GET", "/v1/keys", "").wantError(401, base.Unauthorized, "unknown")
}
