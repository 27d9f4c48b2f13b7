package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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

// These tests are about a node that votes alone, or starts on a folder from when it did.

const wentBack = "disk has gone back"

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

// isRebuilt checks that a node which was started on an old folder never answers from that, joins as a new node, and keeps the folder.
func (r *rig) isRebuilt(n *localcluster.Node) {
	r.t.Helper()
	r.insist(n, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
	must.Equal(r.t, "the old logs that it keeps", len(must.Get(filepath.Glob(filepath.Join(n.Dir, "outgrown-1-*", "log")))), 1)
}

// outlastFork starts the founder alone on its old folder, and then the other nodes, which go on without it on an operator's word.
func (r *rig) outlastFork(founder *localcluster.Node, others ...*localcluster.Node) {
	r.t.Helper()
	killNodes(others...)
	startNodes(r.t, founder)
	r.insist(founder, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 100))).is(200) // nothing that it has differs from a lone node's backup
	startNodes(r.t, others...)
	r.awaitObjection(founder, wentBack)
	r.vouchAt(others[len(others)-1])
	r.keepTheirData(others...)
}

func TestACopyOfTheFounderFromBeforeTheGrowthIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("others restart: ", restarted), func(t *testing.T) {
			t.Parallel()
			r, founder := outgrowFounder(t)
			others := r.Nodes()[1:]
			if restarted {
				killNodes(others...)
				startNodes(t, r.Nodes()...)
				r.refusesFor(3*time.Second, founder)
				r.vouchAt(others[0])
			} else {
				startNodes(t, founder)
			}
			r.isRebuilt(founder)
			r.keepTheirData(others...)
		})
	}
}

func TestSoundNodesKeepTheirDataBesideAFounderThatRunsOnAnOldCopy(t *testing.T) {
	t.Parallel()
	r, founder := outgrowFounder(t)
	r.outlastFork(founder, r.Nodes()[1:]...)
	r.isRebuilt(founder)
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
	r.outlastFork(founder, slices.DeleteFunc(r.AllNodes(), func(n *localcluster.Node) bool { return n == founder })...)
	r.isRebuilt(founder)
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
				r.outlastFork(founder, sound...)
			} else {
				startNodes(t, founder)
			}
			r.isRebuilt(founder)
			r.keepTheirData(sound...)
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
			r.awaitLogged(founder, "moved or copied without this folder")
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
	r.outlastFork(founder, sound...)
	r.refusesFor(3*time.Second, founder)
}

// An operator who meant to go back to the lone node stops the others, and vouches.
func TestALoneVoterRefusesUntilItsWitnessHasStoppedAndAnOperatorVouches(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r, founder := outgrowFounder(t)
	witness := r.Nodes()[1]
	killNodes(r.Nodes()...)
	startNodes(t, witness, founder)
	r.refusesFor(5*time.Second, founder)
	r.awaitObjection(founder, wentBack)
	witness.Kill()
	noError(t, founder.Stop())
	startNodes(t, founder)
	r.refusesFor(3*time.Second, founder)
	r.vouchAt(founder)
	r.insist(founder, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
}

func TestTheVoterOfTwoComparesItsLogWithTheSeconds(t *testing.T) {
	t.Parallel()
	r := newPair(t)
	voter, second := r.Nodes()[0], r.Nodes()[1]
	backup := r.backUp(voter)
	r.raiseAndRestore(voter, backup)
	second.Kill()
	startNodes(t, voter)
	r.refusesFor(4*time.Second, voter)
	if out := r.bySecret("status", "--url", voter.URL); !strings.Contains(out, "Node 1 waits") || !strings.Contains(out, "compares its log with node 2") {
		t.Errorf("the status is\n%s", out)
	}
	startNodes(t, second)
	r.awaitObjection(voter, wentBack)
	r.refusesFor(2*time.Second, second)
}

// The voter cannot tell this from an honest restart beside a new disk. The second keeps the only copy of the writes.
func TestTheSecondOfTwoDoesNotFollowAVoterThatRanWithoutItsWrites(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newPair(t)
	voter, second := r.Nodes()[0], r.Nodes()[1]
	r.raiseAndRestore(voter, r.backUp(voter))
	second.Kill()
	noError(t, os.Rename(second.Dir, second.Dir+".disk"))
	startNodes(t, second, voter)
	r.insist(voter, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 100))).is(200)
	second.Kill()
	noError(t, errors.Join(os.RemoveAll(second.Dir), os.Rename(second.Dir+".disk", second.Dir)))
	startNodes(t, second)
	r.refusesFor(5*time.Second, second)
	r.awaitObjection(voter, wentBack)
	r.vouchAt(voter)
	r.awaitLogged(second, "data stays in place")
	must.Equal(t, "the folders that it has set aside", len(setAside(second)), 0)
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
