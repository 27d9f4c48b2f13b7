package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRangesWithoutAMajorityAreNamedAndRefusedAtOnce(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := &rig{Cluster: startCluster(t, 5), t: t}
	c := newClient(t, r.Cluster, client.Config{})
	pair, tables := withUnevenTables(t, r.Cluster, c)
	ids := []uint32{uint32(r.storeID(pair[0])), uint32(r.storeID(pair[1]))}
	slices.Sort(ids)
	r.awaitWhole()
	killNodes(pair...)

	var status client.Status
	await(t, "the status to name the nodes that the table waits for", func() bool {
		status = must.Get(c.Status(t.Context()))
		return slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return o.Table == tables[0] && slices.Equal(o.WaitingFor, ids) })
	})
	if status.Unavailable != len(status.Outages) {
		t.Errorf("%d ranges are unavailable, in the tables %v of one range each", status.Unavailable, status.Outages)
	}
	for _, n := range status.Nodes {
		if n.State == "down" && n.Leaders != 0 {
			t.Errorf("node %d is down, and leads %d ranges", n.ID, n.Leaders)
		}
	}
	if out, want := tidemark(t, r.Cluster, "status"), fmt.Sprintf("table %s: waiting for nodes %d, %d", tables[0], ids[0], ids[1]); !strings.Contains(out, want) {
		t.Errorf("status does not say %q:\n%s", want, out)
	}
	if metrics := string(must.Get(c.Metrics(t.Context()))); !strings.Contains(metrics, "tidemark_cluster_unavailable_ranges ") || strings.Contains(metrics, "tidemark_cluster_unavailable_ranges 0") {
		t.Error("the metrics show no unavailable range")
	}

	// Only a call that was not made at all is refused with these words.
	refusal := fmt.Sprint("it waits for the nodes ", ids)
	for _, n := range r.running() {
		if a := r.insist(n, http.MethodGet, "/v1/tables/"+tables[0]+"/ranges", "").is(200); !strings.Contains(a.body, `"leader":""`) {
			t.Errorf("a range without a majority has a leader: %s", a.body)
		}
		await(t, "a read to be refused at once", func() bool {
			a, _ := r.try(time.Second, n, http.MethodGet, "/v1/tables/"+tables[0]+"/row?id=1", "")
			return a.status == 503 && strings.Contains(a.body, refusal)
		})
		if a := must.Get(r.try(time.Minute, n, http.MethodPost, "/v1/txn", txnBody(putOp(tables[0], `{"id":1,"n":0}`)))).is(503); !strings.Contains(a.body, refusal) {
			t.Errorf("a write got %s", a.body)
		}
	}
	putStanding(t, c, tables[1])

	r.revive()
	putStanding(t, c, tables[0])
	if status := must.Get(c.Status(t.Context())); status.Unavailable != 0 {
		t.Errorf("the nodes are back, and these are unavailable: %v", status.Outages)
	}
}

// bySecret runs a command with the cluster's secret, and returns what it printed.
func (r *rig) bySecret(args ...string) string {
	r.t.Helper()
	return tidemark(r.t, r.Cluster, append(args, "--secret-file", r.SecretFile())...)
}

func TestStatusWorksWithTheSecretWhileTheMetaGroupIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	if out := r.bySecret("status"); !strings.Contains(out, "4, of which 0 under-replicated") || strings.Contains(out, "Unavailable") {
		t.Errorf("a healthy cluster's status is:\n%s", out)
	}
	dead := r.Nodes()[1:]
	ids := []int{r.storeID(dead[0]), r.storeID(dead[1])}
	slices.Sort(ids)
	killNodes(dead...)

	out := r.bySecret("status")
	for _, what := range []string{"the meta group, and so every table", "4 of the ranges of table t"} {
		if want := fmt.Sprintf("%s: waiting for nodes %d, %d", what, ids[0], ids[1]); !strings.Contains(out, want) {
			t.Errorf("status does not say %q:\n%s", want, out)
		}
	}
	r.via().withKey(client.SecretProof([]byte("another cluster's secret"))).get("/v1/status").fails(401, "unauthorized")
}

// vouch gives the operator's word, once, for every node that has been started.
func (r *rig) vouch() {
	r.t.Helper()
	noError(r.t, faults.Vouch(r.t.Context(), r.Cluster))
}
