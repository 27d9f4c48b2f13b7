package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAClusterThatIsGivenZonesOutlivesAnyOfThem(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	const zones = 3
	r := newRig(t, 2*zones, "--dead-after", "3s")
	for i, n := range r.Nodes() {
		n.Zone = string(rune('a' + i%zones))
		n.Command = append(n.Command, "--zone", n.Zone)
		noError(t, n.Stop())
		r.revive()
	}
	c := newClient(t, r.Cluster, client.Config{})
	for _, n := range must.Get(c.Status(t.Context())).Nodes {
		if want := r.NodeAt(n.URL).Zone; n.Zone != want {
			t.Errorf("node %d is in the zone %q, and was given %q", n.ID, n.Zone, want)
		}
	}
	isSpread := func() bool {
		return !slices.ContainsFunc(must.Get(c.Ranges(t.Context(), "t")), func(held client.Range) bool {
			in := map[string]bool{}
			for _, url := range held.Replicas {
				in[r.NodeAt(url).Zone] = true
			}
			return len(in) != len(held.Replicas)
		})
	}
	await(t, "the ranges to spread over the zones", isSpread)

	for i, lost := range r.Nodes()[:zones] {
		killNodes(slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return n.Zone != lost.Zone })...)
		r.raiseBalances()
		r.holdsBalances(2 + i)
		time.Sleep(6 * time.Second)
		if !isSpread() {
			t.Errorf("the replicas of zone %s were rebuilt in zones that had a copy", lost.Zone)
		}
		r.revive()
	}
}
