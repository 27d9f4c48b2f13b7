package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// These tests start folders whose lists of members are out of date.

// outgrowFounder copies the only node of a cluster, adds two, raises the balances, and puts the copy back with that node stopped.
func outgrowFounder(t *testing.T) (r *rig, founder *localcluster.Node) {
	r = newRig(t, 1)
	founder, backup := r.Nodes()[0], t.TempDir()
	founder.Kill()
	noError(t, faults.CopyFolder(backup, founder.Dir))
	r.revive()
	for range 2 {
		must.Get(r.AddNode(t.Context()))
	}
	r.awaitWhole()
	r.raiseBalances()
	time.Sleep(2 * time.Second) // for the members and the marks to be saved
	founder.Kill()
	noError(t, faults.Restore(founder.Dir, backup))
	return r, founder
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

func TestACopyOfTheFounderFromBeforeTheGrowthIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("others restart: ", restarted), func(t *testing.T) {
			t.Parallel()
			r, founder := outgrowFounder(t)
			if restarted {
				killNodes(r.Nodes()[1:]...)
				for _, n := range r.Nodes()[1:] {
					noError(t, n.Start())
				}
			}
			noError(t, founder.Start())
			must.Equal(t, "the balance", r.insist(founder, http.MethodGet, firstRow, "").is(200).text("row.balance"), "2")
		})
	}
}

func TestSoundNodesKeepTheirDataBesideAFounderThatRunsOnAnOldCopy(t *testing.T) {
	t.Parallel()
	r, founder := outgrowFounder(t)
	sound := r.Nodes()[1:]
	killNodes(sound...)
	noError(t, founder.Start())
	r.insist(founder, http.MethodGet, firstRow, "").is(200) // nothing that it has differs from a lone node's backup
	for _, n := range sound {
		noError(t, n.Start())
	}
	for _, n := range sound {
		must.Equal(t, "the balance", r.insist(n, http.MethodGet, firstRow, "").is(200).text("row.balance"), "2")
	}
	r.awaitObjection(founder, "from before most of its cluster joined")
}

// newPair returns a cluster of two, whose first node is the voter.
func newPair(t *testing.T, nodeFlags ...string) *rig {
	r := newRig(t, 1, nodeFlags...)
	must.Get(r.AddNode(t.Context()))
	r.awaitWhole()
	time.Sleep(2 * time.Second) // for the members to be saved
	return r
}

func TestACopyWaitsForThePartnerThatBootedWithoutItsDisk(t *testing.T) {
	t.Parallel()
	r := newPair(t)
	copied, partner, backup := r.Nodes()[0], r.Nodes()[1], t.TempDir()
	killNodes(copied, partner)
	noError(t, faults.CopyFolder(backup, copied.Dir))
	r.revive()
	r.raiseBalances()
	killNodes(copied, partner)
	noError(t, faults.Restore(copied.Dir, backup))
	noError(t, os.Rename(partner.Dir, partner.Dir+".disk"))
	noError(t, partner.Start())
	noError(t, copied.Start())
	r.refusesFor(7*time.Second, copied)
}

func TestACopyWaitsForThePartnerThatWasDeadWhenItWasMade(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newPair(t, "--dead-after", "3s")
	copied, partner := r.Nodes()[0], r.Nodes()[1]
	partner.Kill()
	r.awaitEmptyNode(copied, 2)
	backup := r.backUp(copied)
	r.revive()
	r.raiseAndRestore(copied, backup)
	partner.Kill()
	startNodes(t, copied)
	r.refusesFor(5*time.Second, copied)
}

func TestTheVoterOfTwoStartsBesideAnEmptyPartnerAndADeadOne(t *testing.T) {
	t.Parallel()
	r := newPair(t, "--dead-after", "3s")
	voter := r.Nodes()[0]
	r.Nodes()[1].Kill()
	heir := must.Get(r.AddNode(t.Context()))
	r.awaitEmptyNode(voter, 2)
	killNodes(voter, heir)
	noError(t, faults.EmptyFolder(heir.Dir))
	noError(t, heir.Start())
	noError(t, voter.Start())
	r.insist(voter, http.MethodGet, firstRow, "").is(200)
}

func TestALoneVoterStartsOnceBothItsLearnersHaveEmptyDisks(t *testing.T) {
	t.Parallel()
	r := newPair(t, "--dead-after", "1h")
	voter := r.Nodes()[0]
	r.Nodes()[1].Kill()
	heir := must.Get(r.AddNode(t.Context()))
	r.awaitThirdCopy()
	await(t, "both learners to be saved as holding replicas", func() bool {
		saved := readText(t, voter.Dir+"/data/identity.json")
		return strings.Contains(saved, heir.Addr) && !strings.Contains(saved, `"empty"`)
	})
	killNodes(voter, heir)
	for _, n := range r.Nodes()[1:] {
		noError(t, faults.EmptyFolder(n.Dir))
		noError(t, n.Start())
	}
	noError(t, voter.Start())
	r.insist(voter, http.MethodGet, firstRow, "").is(200)
	r.awaitWhole()
	r.holdsBalances(1)
}

func TestADeadNodeOfTwoIsRemovedOnceAnotherIsAdded(t *testing.T) {
	t.Parallel()
	for _, deadAfter := range []string{"3s", "1h"} {
		t.Run("dead after "+deadAfter, func(t *testing.T) {
			t.Parallel()
			r := newPair(t, "--dead-after", deadAfter)
			voter, dead := r.Nodes()[0], r.Nodes()[1]
			id := r.storeID(dead)
			dead.Kill()
			heir := must.Get(r.AddNode(t.Context()))
			r.awaitThirdCopy()
			await(t, "the dead node to count as down", func() bool { return r.status().Nodes[1].State == "down" })
			r.insist(voter, http.MethodDelete, fmt.Sprint("/v1/nodes/", id), "").is(204)
			r.awaitWhole()
			heir.Kill()
			r.raiseBalances()
		})
	}
}

func TestALiveNodeOfTwoIsNotRemovedAsAThirdJoins(t *testing.T) {
	t.Parallel()
	r := newPair(t)
	id, added := r.storeID(r.Nodes()[1]), make(chan error, 1)
	go func() { _, err := r.AddNode(t.Context()); added <- err }()
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		r.insist(r.Nodes()[0], http.MethodDelete, fmt.Sprint("/v1/nodes/", id), "").fails(409, "in_use")
	}
	noError(t, <-added)
}

func (r *rig) awaitThirdCopy() {
	r.t.Helper()
	await(r.t, "the third node to have every range", func() bool {
		nodes := r.status().Nodes
		return len(nodes) == 3 && nodes[2].Replicas == nodes[0].Replicas
	})
}

// awaitEmptyNode waits until a node has saved that a dead node holds nothing. A newcomer is listed there for a moment too.
func (r *rig) awaitEmptyNode(n *localcluster.Node, dead base.NodeID) {
	r.t.Helper()
	await(r.t, "the dead node to hold nothing", func() bool {
		var saved folder.Identity
		noError(r.t, json.Unmarshal([]byte(readText(r.t, n.Dir+"/data/identity.json")), &saved))
		return slices.Equal(saved.Empty, []base.NodeID{dead})
	})
}

func TestAWitnessThatJoinedAfterAnImageIsAsked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent, image := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2], t.TempDir()
	killNodes(forgetful, absent)
	noError(t, faults.CopyFolder(image, forgetful.Dir))
	noError(t, forgetful.Restart(t.Context()))
	must.Get(r.AddExportNode(t.Context()))
	r.raiseBalances()
	time.Sleep(3 * time.Second) // for the marks to spread
	killNodes(witness, forgetful)
	noError(t, faults.RollBack(forgetful.Dir, image))
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	r.refusesFor(7*time.Second, absent)
	noError(t, witness.Start())
	r.holdsBalances(2)
}

func TestAPausedWitnessStopsAClusterThatWentOnWithoutItsWrites(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent, image := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2], t.TempDir()
	killNodes(forgetful, absent)
	noError(t, faults.CopyFolder(image, forgetful.Dir))
	noError(t, forgetful.Restart(t.Context()))
	r.raiseBalances()
	noError(t, witness.Pause())
	forgetful.Kill()
	noError(t, faults.RollBack(forgetful.Dir, image))
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	r.insist(absent, http.MethodGet, firstRow, "").is(200)
	noError(t, witness.Resume())
	r.awaitObjection(absent, "gone on without writes that it had acknowledged")
}

func TestARestartWaitsForNoNodeThatWasRemoved(t *testing.T) {
	t.Parallel()
	r := rigOn(t, must.Get(localcluster.Start(t.Context(), localcluster.Config{Binary: binary(t), Dir: t.TempDir(), Nodes: 5, NodeFlags: []string{"--dead-after", "3s"}})))
	t.Cleanup(r.Kill)
	stale, removed := r.Nodes()[3], r.Nodes()[4]
	time.Sleep(2 * time.Second) // for the members to be saved
	noError(t, stale.Stop())
	tidemark(t, r.Cluster, "nodes", "remove", fmt.Sprint(r.storeID(removed)))
	await(t, "the node to stop", func() bool { return removed.PID() == 0 })
	time.Sleep(2 * time.Second)
	killNodes(r.Nodes()[:3]...)
	for _, n := range r.Nodes()[:4] { // a copy needs every member
		backup := t.TempDir()
		noError(t, faults.CopyFolder(backup, n.Dir))
		noError(t, faults.Restore(n.Dir, backup))
	}
	for _, n := range r.Nodes()[:4] {
		noError(t, n.Start())
	}
	r.holdsBalances(1)
}
