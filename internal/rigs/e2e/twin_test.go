package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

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
	r.awaitLogged(twin, "keeping this node's data in place")
	noError(t, original.Stop())
	time.Sleep(5 * time.Second) // in which the twin tries again
	r.revive()
	must.Equal(t, "the original's id", r.storeID(original), id)
}

func TestAFolderFromBeforeAMoveSaysWhyItWaits(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	n := r.Nodes()[1]
	backup, listen := r.backUp(n), n.Addr
	killNodes(r.Nodes()...)
	readdress(r.Nodes()...)
	r.revive()
	n.Kill()
	noError(t, faults.Restore(n.Dir, backup))
	setFlag(n, "--listen", listen)
	startNodes(t, n)
	r.awaitLogged(n, "moved or copied without this folder")
}

func TestAnImageDoesNotStartWithItsOriginalWhileANodeIsDown(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	original := r.Nodes()[1]
	twin := r.twinOf(original)
	killNodes(r.running()...)
	noError(t, faults.RollBack(twin.Dir, original.Dir))
	startNodes(t, twin, r.Nodes()[0])
	r.refusesFor(8*time.Second, twin)
	startNodes(t, original)
	r.insist(original, http.MethodPost, "/v1/txn", addToAll()).is(200)
	r.awaitLogged(twin, "keeping this node's data in place")
	twin.Kill()
	r.revive()
	r.restartAll()
	r.holdsBalances(2)
}

func TestACopyOfALoneNodeNeedsItsExportNodeToCallItBack(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	exporter := must.Get(r.AddExportNode(t.Context()))
	time.Sleep(2 * time.Second) // for the members to be saved
	twin := r.twinOf(r.Nodes()[0])
	startNodes(t, twin)
	r.awaitLogged(twin, "do not reach it at its --advertise")
	exporter.Kill()
	r.refusesFor(9*time.Second, twin)
	startNodes(t, r.Nodes()[0], exporter)
	r.insist(exporter, http.MethodPost, "/v1/txn", addToAll()).is(200)
}

func TestARemovedNodeExitsThoughItsAddressLeadsNowhere(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRigWithExits(t, 4)
	n := r.Nodes()[3]
	id := r.storeID(n)
	n.Kill()
	tidemark(t, r.Cluster, "nodes", "remove", fmt.Sprint(id))
	time.Sleep(2 * time.Second) // for the members to be saved
	n.Command = append(n.Command, "--advertise", n.Addr)
	readdress(n)
	startNodes(t, n)
	r.awaitLogged(n, "drained and removed")
}

func TestACopyOfALoneNodeDoesNotRunBesideItsOriginal(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	twin := r.twinOf(r.Nodes()[0])
	r.revive()
	r.raiseBalances()
	startNodes(t, twin)
	known.Sometimes(t, "old-disk", func() error {
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if a, err := r.try(time.Second, twin, http.MethodGet, firstRow, ""); err == nil && a.status == http.StatusOK {
				return known.Broken("the copy answers %.60s", a.body)
			}
		}
		return nil
	})
}
