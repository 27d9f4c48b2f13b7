package e2e

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

func TestFailoverDoesNotLengthenALease(t *testing.T) {
	t.Parallel()
	const lease, killAfter, slack = 10 * time.Second, 6 * time.Second, 5 * time.Second
	c := newChurn(t, startCluster(t, 3), 1000, 256, 2, 0)
	asked := time.Now()
	in := c.export(client.ExportRequest{LeaseSeconds: new(lease.Seconds())})
	granted := time.Now()
	time.Sleep(killAfter)
	for _, n := range c.status().Nodes {
		if n.Oracle {
			c.cluster.NodeAt(n.URL).Kill()
		}
	}
	c.until("the lease to end", func() bool { return c.state(in).Reason == "lease" })
	if time.Since(asked) < lease || time.Since(granted) > lease+slack {
		t.Errorf("a lease of %v ended after %v", lease, time.Since(granted))
	}
	c.untilKept()
}
