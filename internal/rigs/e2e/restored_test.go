package e2e

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// These tests start nodes on files that were copied, which, unlike an image of a disk, shows.

const unreached = "do not reach it at its --advertise"

func copyInto(t *testing.T, n *localcluster.Node, from string) {
	noError(t, errors.Join(faults.EmptyFolder(n.Dir), faults.CopyFolder(n.Dir, from)))
}

func TestACopyWaitsForThePartnerThatBootedWithoutItsDisk(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newPair(t)
	copied, partner := r.Nodes()[0], r.Nodes()[1]
	backup := r.backUp(copied)
	r.raiseBalances()
	killNodes(copied, partner)
	copyInto(t, copied, backup)
	noError(t, os.Rename(partner.Dir, partner.Dir+".disk"))
	startNodes(t, partner, copied)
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
	r.raiseBalances()
	killNodes(copied, partner)
	copyInto(t, copied, backup)
	startNodes(t, copied)
	r.refusesFor(5*time.Second, copied)
	r.vouchOnceAt(copied)
}

func TestACopyOfALoneNodeNeedsItsExportNodeToCallItBack(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	exporter := must.Get(r.AddExportNode(t.Context()))
	time.Sleep(2 * time.Second) // for the members to be saved
	twin := r.twinOf(r.Nodes()[0])
	copyInto(t, twin, r.Nodes()[0].Dir)
	startNodes(t, twin)
	r.awaitLogged(twin, unreached)
	exporter.Kill()
	r.refusesFor(9*time.Second, twin)
	startNodes(t, r.Nodes()[0], exporter)
	r.insist(exporter, http.MethodPost, "/v1/txn", addToAll()).is(200)
}

func TestAnImageOfALoneNodeNeedsItsExportNodeToCallItBack(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	exporter := must.Get(r.AddExportNode(t.Context()))
	time.Sleep(2 * time.Second) // for the members to be saved
	twin := r.twinOf(r.Nodes()[0])
	startNodes(t, twin)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(200 * time.Millisecond) {
		if a, err := r.try(5*time.Second, twin, http.MethodPost, "/v1/txn", addToAll()); err == nil && a.status == http.StatusOK {
			t.Fatal("an image that no member can reach has taken a write")
		}
	}
	r.awaitLogged(twin, unreached)
	killNodes(exporter, twin)
	startNodes(t, twin)
	r.refusesFor(5*time.Second, twin)
	r.vouchOnceAt(twin)
}

func TestAnImageOfALoneNodeStopsForAnExportNodeThatComesLate(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	exporter := must.Get(r.AddExportNode(t.Context()))
	time.Sleep(2 * time.Second) // for the members to be saved
	exporter.Kill()
	twin := r.twinOf(r.Nodes()[0])
	startNodes(t, twin) // nothing tells it from its original yet
	r.insist(twin, http.MethodGet, firstRow, "").is(200)
	startNodes(t, exporter)
	r.awaitObjection(twin, unreached)
	r.vouchOnceAt(twin)
}

func TestAnOperatorCanAnswerForACopyWhileANodeIsDead(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	moved, other, backup := r.Nodes()[0], r.Nodes()[1], t.TempDir()
	killNodes(r.Nodes()...)
	noError(t, faults.CopyFolder(backup, moved.Dir))
	copyInto(t, moved, backup)
	startNodes(t, moved, other)
	r.refusesFor(3*time.Second, moved)
	r.awaitObjection(other, "")
	r.vouchOnceAt(moved)
	r.holdsBalances(1)
}
