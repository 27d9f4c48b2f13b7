package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

func TestALoneNodesClockThatIsBehindRevivesNoLease(t *testing.T) {
	t.Parallel()
	const lease, outage = 8 * time.Second, 11 * time.Second
	r := newRig(t, 1)
	n, path := r.Nodes()[0], r.export(fmt.Sprint(`,"lease_s":`, lease.Seconds()))
	file := filepath.Join(n.Dir, "data", "identity.json")
	await(t, "the node to save the time", func() bool { return strings.Contains(readText(t, file), `"epoch"`) })
	n.Kill()
	time.Sleep(outage)
	var identity map[string]json.RawMessage
	noError(t, json.Unmarshal([]byte(readText(t, file)), &identity))
	identity["epoch"] = toJSON(t, time.Now()) // as if its clock had stood still
	noError(t, os.WriteFile(file, toJSON(t, identity), 0o600))
	noError(t, n.Start())
	r.insist(n, http.MethodGet, path, "").expired("lease")
}

// Node 2's clock was a day behind, and is set right while that node is down. Node 3 never returns.
func TestADoubtWithNoWitnessIsSettledByClocksThatAgree(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	nodes, path := r.Nodes(), r.export(`,"lease_s":3600`)
	time.Sleep(6 * time.Second) // for the meta leader to log what the clocks agree on
	nodes[2].Kill()
	nodes[1].Kill()
	time.Sleep(3 * time.Second) // for the meta leader to step down
	file := filepath.Join(nodes[1].Dir, "data", "identity.json")
	var identity map[string]json.RawMessage
	noError(t, json.Unmarshal([]byte(readText(t, file)), &identity))
	identity["epoch"] = toJSON(t, time.Now().Add(-24*time.Hour))
	noError(t, os.WriteFile(file, toJSON(t, identity), 0o600))
	noError(t, nodes[1].Start())
	r.insist(nodes[1], http.MethodGet, path, "").is(200)
}
