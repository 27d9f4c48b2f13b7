package e2e

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// These tests run two processes as one node.

// twinOf stops a node, and returns a stopped one with a copy of its folder and its --advertise, which listens elsewhere.
func (r *rig) twinOf(original *localcluster.Node) *localcluster.Node {
	spare := r.startSibling().Nodes()
	twin := spare[0]
	killNodes(append(spare, original)...)
	noError(r.t, faults.Restore(twin.Dir, original.Dir))
	twin.Command = append(slices.Clone(original.Command), "--advertise", original.Addr)
	setFlag(twin, "--dir", twin.Dir)
	setFlag(twin, "--listen", twin.Addr)
	return twin
}

func TestACopyWithItsOriginalsAdvertiseDoesNotRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	original := r.Nodes()[1]
	twin := r.twinOf(original)
	startNodes(t, twin)
	r.refusesFor(4*time.Second, twin)
	r.awaitLogged(twin, "do not reach it at its --advertise")
	startNodes(t, original)
	r.insist(original, http.MethodPost, "/v1/txn", addToAll()).is(200)
	twin.Kill()
	r.restartAll()
	r.holdsBalances(2)
}

func TestAStaleFolderUnderANodesNameDoesNotHaveThatNodeGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	original := r.Nodes()[1]
	id, twin := r.storeID(original), r.twinOf(original)
	r.revive()
	r.raiseBalances()
	time.Sleep(2 * time.Second) // for the marks to spread
	startNodes(t, twin)
	r.awaitLogged(twin, "another process of node")
	noError(t, original.Stop())
	r.refusesFor(5*time.Second, twin)
	r.revive()
	must.Equal(t, "the original's id", r.storeID(original), id)
}

func TestAnImageDoesNotStartWithItsOriginalWhileANodeIsDown(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	original := r.Nodes()[1]
	twin := r.twinOf(original)
	killNodes(r.running()...)
	noError(t, faults.Restore(twin.Dir, original.Dir))
	startNodes(t, twin, r.Nodes()[0])
	r.refusesFor(8*time.Second, twin)
	startNodes(t, original)
	r.awaitObjection(twin, "another process of node")
	startNodes(t, r.Nodes()[2])
	r.insist(original, http.MethodPost, "/v1/txn", addToAll()).is(200)
	r.refusesFor(2*time.Second, twin)
	twin.Kill()
	r.revive()
	r.restartAll()
	r.holdsBalances(2)
}

func TestAPausedNodeStopsIfItsCopyHasTakenItsPlace(t *testing.T) {
	t.Parallel()
	r := newRigWithExits(t, 3)
	original := r.Nodes()[2]
	noError(t, original.Pause())
	twin := &localcluster.Node{Addr: original.Addr, Dir: t.TempDir(), Log: original.Log + ".twin", Command: slices.Clone(original.Command)}
	noError(t, faults.CopyFolder(twin.Dir, original.Dir))
	readdress(twin)
	setFlag(twin, "--dir", twin.Dir)
	startNodes(t, twin)
	t.Cleanup(twin.Kill)
	r.insist(twin, http.MethodPost, "/v1/txn", addToAll()).is(200)
	noError(t, original.Resume())
	r.awaitLogged(original, "has moved to "+twin.Addr)
	await(t, "the original to stop", func() bool { return original.PID() == 0 })
	r.insist(twin, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
}

func TestACopyOfALoneNodeDoesNotRunBesideItsOriginal(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	original := r.Nodes()[0]
	twin := r.twinOf(original)
	r.revive()
	r.raiseBalances()
	startNodes(t, twin)
	r.refusesFor(4*time.Second, twin)
	r.awaitObjection(twin, "running from another folder under the same --advertise")
	r.holdsBalances(2)
}
