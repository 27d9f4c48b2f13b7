package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// These tests put back a copy of the first node from when it was the only storage node, after more has changed than the cluster's size.

const beforeMostJoined = "from before most of its cluster joined"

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
		if log := readText(r.t, n.Log); strings.Contains(log, "given it up") || strings.Contains(log, "cannot go on") {
			r.t.Fatalf("node %d took itself to have been given up", n.Number)
		}
	}
}

func TestSoundNodesKeepTheirDataBesideAnOldFounderThatKnowsAnExportNode(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	founder := r.Nodes()[0]
	must.Get(r.AddExportNode(t.Context()))
	time.Sleep(2 * time.Second) // for the members to be saved
	backup := r.backUp(founder)
	r.addNodes(2)
	await(t, "full replication", func() bool { s := r.status(); return s.UnderReplicated == 0 && len(s.Nodes) == 4 })
	r.raiseAndRestore(founder, backup)
	others := r.AllNodes()[1:]
	killNodes(others...)
	startNodes(t, founder)
	r.insist(founder, http.MethodGet, firstRow, "").is(200) // nothing that it has differs from a lone node's backup
	startNodes(t, others...)
	r.awaitObjection(founder, beforeMostJoined)
	r.keepTheirData(others...)
	r.refusesFor(3*time.Second, founder)
	r.keepTheirData(others...)
}

func TestSoundNodesKeepTheirDataBesideAnOldFounderWhoseIDHasLeft(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for _, unheard := range []bool{false, true} {
		t.Run(fmt.Sprint("it starts alone: ", unheard), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			founder := r.Nodes()[0]
			backup := r.backUp(founder)
			r.addNodes(2)
			r.awaitWhole()
			sound := r.Nodes()[1:]
			founder.Kill()
			noError(t, faults.EmptyFolder(founder.Dir))
			setJoin(founder, sound...)
			r.revive()
			r.raiseAndRestore(founder, backup)
			setJoin(founder, founder)
			if unheard {
				killNodes(sound...)
				startNodes(t, founder)
				r.insist(founder, http.MethodPost, "/v1/txn", addToAll()).is(200)
				startNodes(t, sound...)
				r.awaitObjection(founder, beforeMostJoined)
				founder.Kill()
			}
			startNodes(t, founder)
			r.refusesFor(5*time.Second, founder)
			r.awaitLogged(founder, "its data stays in place")
			for _, n := range sound {
				noError(t, n.Restart(t.Context()))
			}
			r.keepTheirData(sound...)
			must.Equal(t, "the folders that the copy has set aside", len(setAside(founder)), 0)
		})
	}
}

func TestAnOldFounderDoesNotServeAfterItsClusterHasMoved(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	for _, before := range []int{0, 2} {
		t.Run(fmt.Sprint("nodes added before the move: ", before), func(t *testing.T) {
			t.Parallel()
			var founder *localcluster.Node
			r := rigOn(t, startWatched(t, localcluster.Config{Nodes: 1, OnNew: func(n *localcluster.Node) error {
				founder = cmp.Or(founder, n)
				setJoin(n, founder)
				return nil
			}}))
			backup := r.backUp(founder)
			r.addNodes(before)
			r.awaitWhole()
			killNodes(r.Nodes()...)
			readdress(r.Nodes()...)
			r.revive()
			r.addNodes(2 - before)
			r.awaitWhole()
			r.raiseAndRestore(founder, backup)
			startNodes(t, founder)
			r.refusesFor(6*time.Second, founder)
			r.awaitLogged(founder, beforeMostJoined)
			r.keepTheirData(r.Nodes()[1:]...)
		})
	}
}

func TestAnOldFounderThatBeganALineageAtAMembersAddressStopsServing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	founder := r.Nodes()[0]
	backup := r.backUp(founder)
	r.addNodes(2)
	r.awaitWhole()
	sound := r.Nodes()[1:]
	founder.Kill()
	readdress(founder)
	r.revive()
	r.raiseAndRestore(founder, backup)
	killNodes(sound...)
	startNodes(t, founder)
	r.insist(founder, http.MethodGet, firstRow, "").is(200) // nothing that it has differs from a lone node that was moved
	startNodes(t, sound...)
	r.awaitObjection(founder, beforeMostJoined)
	r.keepTheirData(sound...)
}

func TestANodeThatJoinedASplinterAccusesNoSoundNode(t *testing.T) {
	t.Parallel()
	r, founder := outgrowFounder(t)
	sound := r.Nodes()[1:]
	killNodes(sound...)
	startNodes(t, founder)
	newcomer := must.Get(r.AddNode(t.Context()))
	time.Sleep(2 * time.Second) // for the members to be saved
	newcomer.Kill()
	startNodes(t, sound...)
	r.keepTheirData(sound...)
	setJoin(newcomer, r.Nodes()...)
	startNodes(t, newcomer)
	r.refusesFor(3*time.Second, newcomer)
	r.keepTheirData(sound...)
}

func TestASplinterThatHasGrownStopsAsAWholeAndAccusesNobody(t *testing.T) {
	t.Parallel()
	r, founder := outgrowFounder(t)
	sound := r.Nodes()[1:]
	killNodes(sound...)
	startNodes(t, founder)
	r.addNodes(2)
	splinter := append([]*localcluster.Node{founder}, r.Nodes()[3:]...)
	r.awaitWhole()
	replaced := splinter[1] // which has a sound node's id
	replaced.Kill()
	noError(t, faults.EmptyFolder(replaced.Dir))
	startNodes(t, replaced)
	r.awaitWhole()
	time.Sleep(2 * time.Second) // for the members to be saved
	startNodes(t, sound...)
	r.keepTheirData(sound...)
	for _, n := range splinter {
		r.awaitObjection(n, beforeMostJoined)
	}
}

func TestASplinterThatHasGrownLargerIsToldByOneSoundNode(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, founder := outgrowFounder(t)
	sound := r.Nodes()[1:]
	killNodes(sound...)
	startNodes(t, founder)
	r.addNodes(3)
	r.awaitWhole()
	time.Sleep(2 * time.Second) // for the members to be saved
	startNodes(t, sound[0])
	r.awaitObjection(founder, beforeMostJoined)
}

// trustCopies says that some nodes' folders are their latest.
func trustCopies(t *testing.T, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		noError(t, os.WriteFile(filepath.Join(n.Dir, "data", "copy-is-current"), nil, 0o600))
	}
}

func TestASplinterThatWasToldSoServesAgainOnlyOnAnOperatorsWord(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, founder := outgrowFounder(t)
	sound := r.Nodes()[1:]
	killNodes(sound...)
	startNodes(t, founder)
	r.insist(founder, http.MethodGet, firstRow, "").is(200)
	startNodes(t, sound...)
	r.awaitObjection(founder, beforeMostJoined)
	killNodes(sound...)
	r.refusesFor(12*time.Second, founder) // in which any other objection lapses
	founder.Kill()
	startNodes(t, founder)
	r.refusesFor(5*time.Second, founder)
	trustCopies(t, founder)
	r.insist(founder, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
	noError(t, founder.Restart(t.Context()))
}

func TestANodeThatWasRemovedWhilePausedStops(t *testing.T) {
	t.Parallel()
	r := rigOn(t, must.Get(localcluster.Start(t.Context(), localcluster.Config{Binary: binary(t), Dir: t.TempDir(), Nodes: 4, NodeFlags: []string{"--dead-after", "3s"}})))
	t.Cleanup(r.Kill)
	paused := r.Nodes()[3]
	id := r.storeID(paused)
	noError(t, paused.Pause())
	r.insist(r.Nodes()[0], http.MethodDelete, fmt.Sprint("/v1/nodes/", id), "")
	await(t, "the node to be forgotten", func() bool { return r.storeID(paused) == 0 })
	time.Sleep(2 * time.Second) // for the members to be saved
	noError(t, paused.Resume())
	await(t, "the node to stop", func() bool { return paused.PID() == 0 })
	r.awaitLogged(paused, "drained and removed")
	startNodes(t, paused)
	r.awaitLogged(paused, "was removed from its cluster")
}
