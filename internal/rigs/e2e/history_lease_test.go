package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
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

// A node reads its wall clock only when it starts, to guess how long it was down.
func TestOneWrongClockDoesNotEndALease(t *testing.T) {
	t.Parallel()
	c := newChurn(t, startCluster(t, 3), 1000, 256, 2, 0)
	in := c.export(client.ExportRequest{LeaseSeconds: new(time.Hour.Seconds())})
	c.write(1)
	for _, wrong := range c.cluster.Nodes() {
		for _, n := range c.cluster.Nodes() {
			n.Kill()
		}
		file := filepath.Join(wrong.Dir, "data", "identity.json")
		text, err := os.ReadFile(file)
		noError(c, err)
		var identity map[string]json.RawMessage
		noError(c, json.Unmarshal(text, &identity))
		identity["epoch"], err = json.Marshal(time.Now().Add(-24 * time.Hour)) // as if its clock were a day ahead
		noError(c, err)
		text, err = json.Marshal(identity)
		noError(c, err)
		noError(c, os.WriteFile(file, text, 0o600))

		for _, n := range c.cluster.Nodes() {
			noError(c, n.Start())
		}
		noError(c, c.cluster.WaitReady(t.Context()))
		time.Sleep(time.Second) // the leader looks at leases twice a second
		if e := c.state(in); e.State != "active" || e.LeaseLeftSeconds < 3400 {
			t.Fatalf("with the clock of node %d wrong, the export is %s with %v s left", wrong.Number, e.State, e.LeaseLeftSeconds)
		}
	}
	c.wantFile(in)
}
