package e2e

import (
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func setFlag(n *localcluster.Node, flag, value string) {
	n.Command[slices.Index(n.Command, flag)+1] = value
}

// startSibling starts a second cluster with the same secret.
func (r *rig) startSibling() *rig {
	return rigOn(r.t, startWatched(r.t, localcluster.Config{Nodes: 3, OnNew: func(n *localcluster.Node) error {
		own := n.Command[slices.Index(n.Command, "--secret-file")+1]
		return os.WriteFile(own, []byte(readText(r.t, r.SecretFile())), 0o600)
	}}))
}

// restartAll checks that every node comes back with its own data.
func (r *rig) restartAll() {
	for _, n := range r.Nodes() {
		noError(r.t, n.Stop())
	}
	r.revive()
	for _, n := range r.Nodes() {
		if id := r.storeID(n); id > len(r.Nodes()) {
			r.t.Fatalf("node %d gave up its data, and joined again as %d", n.Number, id)
		}
	}
}

// backUp copies a node's folder while the node is stopped.
func (r *rig) backUp(n *localcluster.Node) (backup string) {
	backup = r.t.TempDir()
	n.Kill()
	noError(r.t, faults.CopyFolder(backup, n.Dir))
	noError(r.t, n.Restart(r.t.Context()))
	return backup
}

func (r *rig) addNodes(count int) {
	for range count {
		must.Get(r.AddNode(r.t.Context()))
	}
}

// raiseAndRestore raises the balances, and then puts a copy in place of a node, which it leaves stopped.
func (r *rig) raiseAndRestore(n *localcluster.Node, backup string) {
	r.raiseBalances()
	time.Sleep(2 * time.Second) // for the members and the marks to be saved
	n.Kill()
	noError(r.t, faults.Restore(n.Dir, backup))
}

func startNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		noError(t, n.Start())
	}
}

// readdress gives each of some stopped nodes the next of its ports, and a --join that names them all.
func readdress(nodes ...*localcluster.Node) {
	for _, n := range nodes {
		old := netip.MustParseAddrPort(n.Addr)
		n.Addr = netip.AddrPortFrom(old.Addr(), old.Port()+1).String()
		n.URL = "http://" + n.Addr
		setFlag(n, "--listen", n.Addr)
	}
	for _, n := range nodes {
		setJoin(n, nodes...)
	}
}

func setJoin(n *localcluster.Node, named ...*localcluster.Node) {
	var addrs []string
	for _, other := range named {
		addrs = append(addrs, other.Addr)
	}
	setFlag(n, "--join", strings.Join(addrs, ","))
}

// keepTheirData checks that some nodes serve the raised balance, and have never given their data up.
func (r *rig) keepTheirData(nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		r.insist(n, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
		if log := readText(r.t, n.Log); strings.Contains(log, "given it up") || strings.Contains(log, "cannot go on") || len(setAside(n)) > 0 {
			r.t.Fatalf("node %d took itself to have been given up", n.Number)
		}
	}
}

// refusesFor checks that a node refuses reads for some time, and is still there to refuse one after that.
func (r *rig) refusesFor(limit time.Duration, n *localcluster.Node) {
	r.t.Helper()
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if a, err := r.try(time.Second, n, http.MethodGet, firstRow, ""); err == nil && !notYet(a) {
			r.t.Fatalf("without the last write, node %d answers %d %s", n.Number, a.status, a.body)
		}
	}
	r.awaitObjection(n, "")
}

// awaitObjection waits until a node refuses reads for a reason.
func (r *rig) awaitObjection(n *localcluster.Node, reason string) {
	r.t.Helper()
	await(r.t, "the node to refuse reads, and say why", func() bool {
		a, _ := r.try(5*time.Second, n, http.MethodGet, firstRow, "")
		return a.status == 503 && strings.Contains(a.body, reason)
	})
}

// newPair returns a cluster of two, whose first node is the voter.
func newPair(t *testing.T, nodeFlags ...string) *rig {
	r := newRig(t, 1, nodeFlags...)
	must.Get(r.AddNode(t.Context()))
	r.awaitWhole()
	time.Sleep(2 * time.Second) // for the members to be saved
	return r
}

// vouchOnceAt gives the operator's word through a node, which must then serve.
func (r *rig) vouchOnceAt(n *localcluster.Node) {
	r.t.Helper()
	noError(r.t, command(r.t, r.Cluster, "nodes", "vouch", "--url", n.URL, "--secret-file", r.SecretFile()).Run())
	r.insist(n, http.MethodGet, firstRow, "").is(200)
}

// vouchAt gives the operator's word through a node, again and again until that serves, since its peers may still be starting.
func (r *rig) vouchAt(n *localcluster.Node) {
	r.t.Helper()
	r.vouchUntil(n, firstRow)
}

func (r *rig) vouchUntil(n *localcluster.Node, path string) {
	r.t.Helper()
	await(r.t, "the node to serve on an operator's word", func() bool {
		vouch := command(r.t, r.Cluster, "nodes", "vouch", "--url", n.URL, "--secret-file", r.SecretFile(), "--retry-for", "1s")
		noError(r.t, vouch.Start())
		impatience := time.AfterFunc(20*time.Second, func() { _ = vouch.Process.Kill() }) // it would watch the ranges for longer than this waits
		_ = vouch.Wait()
		impatience.Stop()
		a, _ := r.try(time.Second, n, http.MethodGet, path, "")
		return a.status == http.StatusOK
	})
}
