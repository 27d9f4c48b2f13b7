package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// These tests move and clone nodes and clusters.

// takeMachine moves one of this cluster's nodes to the address of a node of another.
func (r *rig) takeMachine(from *rig) {
	gone, n := from.Nodes()[2], r.Nodes()[0]
	noError(r.t, errors.Join(gone.Stop(), n.Stop()))
	n.Addr, n.URL = gone.Addr, gone.URL
	setFlag(n, "--listen", gone.Addr)
	noError(r.t, errors.Join(n.Start(), n.WaitReady(r.t.Context())))
	await(r.t, "the new address to be known", func() bool { return r.storeID(n) != 0 })
}

func TestClustersWithOneSecretIgnoreEachOther(t *testing.T) {
	t.Parallel()
	x := newRig(t, 3)
	y := x.startSibling()
	y.takeMachine(x)
	for range 20 { // so that its logs are the longer
		x.raiseBalances()
	}
	x.holdsBalances(21)
	y.restartAll()
	y.holdsBalances(1)
}

func TestACopiedClusterStartsAtNewAddressesAndKeepsApartFromItsOriginal(t *testing.T) {
	t.Parallel()
	original := newRig(t, 3)
	copied := original.startSibling()
	for i, n := range copied.Nodes() {
		noError(t, errors.Join(n.Stop(), original.Nodes()[i].Stop()))
	}
	for i, n := range copied.Nodes() {
		noError(t, errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(original.Nodes()[i].Dir))))
	}

	original.revive()
	early := copied.Nodes()[0]
	cmd := command(t, copied.Cluster, early.Command[1:]...)
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "is running at "+original.Nodes()[0].Addr+" too") {
		t.Fatalf("beside its original, a copy gave %v and %s", err, out)
	}
	for _, n := range original.Nodes() {
		noError(t, n.Stop())
	}

	for _, n := range copied.Nodes() {
		noError(t, n.Start())
	}
	atCopy := &rig{Cluster: original.Cluster, t: t} // for its key
	for _, n := range copied.Nodes() {
		atCopy.insist(n, http.MethodPost, "/v1/txn", addToAll()).is(200)
	}
	original.revive()
	original.raiseBalances()
	original.holdsBalances(2)
	for _, n := range copied.Nodes() {
		atCopy.insist(n, http.MethodGet, "/v1/tables/t/row?id=0", "").is(200).has("row.balance", "4")
	}
}

func TestTheOriginalStartsBesideACopyThatHasJustGrown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	added := r.startSibling().Nodes()
	killNodes(added...)
	copies := r.copyFounders()
	for _, n := range added {
		noError(t, faults.EmptyFolder(n.Dir))
		setJoin(n, copies...)
		noError(t, n.Restart(t.Context()))
	}
	time.Sleep(2 * time.Second) // for the members and the marks to be saved
	startNodes(t, r.Nodes()[0])
	time.Sleep(time.Second) // in which its copy dials it
	r.revive()
	r.holdsBalances(1)
}

// copyFounders stops a cluster, and starts copies of its first three folders elsewhere. Each copy's --join names only the first.
func (r *rig) copyFounders() (copies []*localcluster.Node) {
	copies = r.startSibling().Nodes()
	for _, n := range slices.Concat(copies, r.AllNodes()) {
		noError(r.t, n.Stop())
	}
	for i, n := range copies {
		setFlag(n, "--join", copies[0].Addr)
		noError(r.t, errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(r.Nodes()[i].Dir)), n.Start()))
	}
	for _, n := range copies {
		r.insist(n, http.MethodGet, firstRow, "").is(200)
	}
	r.insist(copies[0], http.MethodPost, "/v1/txn", addToAll()).is(200)
	return copies
}

func TestAMemberThatWasNotCopiedFollowsOnlyItsOwnJoin(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	stays, err := r.AddExportNode(t.Context())
	noError(t, err)
	follows, err := r.AddExportNode(t.Context())
	noError(t, err)
	copies := r.copyFounders()

	setFlag(follows, "--join", copies[0].Addr)
	noError(t, follows.Start())
	r.insist(follows, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")

	noError(t, stays.Start())
	for range 2 { // the copies call it while the originals are down
		for _, n := range r.Nodes() {
			noError(t, n.Start())
		}
		r.insist(stays, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
		killNodes(r.Nodes()...)
		await(t, "the export node to stop serving", func() bool {
			a, _ := r.try(time.Second, stays, http.MethodGet, "/v1/tables", "")
			return a.status != 200
		})
	}
	r.insist(follows, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
}

// The first copy is a rehearsal, and the second is the real move.
func TestAMemberThatWasBroughtToOneCopyNeverServesAnother(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	exporter, err := r.AddExportNode(t.Context())
	noError(t, err)
	rehearsal, moved := r.copyFounders(), r.copyFounders()
	r.insist(moved[0], http.MethodPost, "/v1/txn", addToAll()).is(200)
	setFlag(exporter, "--join", moved[0].Addr)
	noError(t, exporter.Start())
	r.insist(exporter, http.MethodGet, firstRow, "").is(200).has("row.balance", "3")

	killNodes(moved...)
	for i, n := range rehearsal { // one at a time, so that each has more moves than its twin
		noError(t, n.Stop())
		n.Addr, n.URL = r.Nodes()[i].Addr, r.Nodes()[i].URL
		setFlag(n, "--listen", n.Addr)
		noError(t, n.Start())
		r.insist(n, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
	}
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if a, _ := r.try(time.Second, exporter, http.MethodGet, firstRow, ""); a.status == 200 {
			t.Fatalf("while its own cluster is down, the export node serves %s", a.body)
		}
	}
	for _, n := range moved {
		noError(t, n.Start())
	}
	r.insist(exporter, http.MethodGet, firstRow, "").is(200).has("row.balance", "3")
}

func TestAMemberWaitsWhileAnotherRunsAtItsAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	n := r.Nodes()[1]
	command := slices.Clone(n.Command)
	noError(t, n.Stop())
	setFlag(n, "--advertise", r.Nodes()[0].Addr)
	noError(t, n.Start())
	r.awaitLogged(n, "do not reach it at its --advertise")
	noError(t, n.Stop())
	n.Command = command
	r.revive()
	r.holdsBalances(1)
}

func TestANodeMovesWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	r := newRigWithExits(t, 4)
	spare, mover, down := r.Nodes()[3], r.Nodes()[0], r.Nodes()[1]
	tidemark(t, r.Cluster, "nodes", "remove", fmt.Sprint(r.storeID(spare)))
	await(t, "the spare node to stop", func() bool { return spare.PID() == 0 })
	killNodes(mover, down)
	mover.Addr, mover.URL = spare.Addr, spare.URL
	setFlag(mover, "--listen", spare.Addr)
	noError(t, mover.Start())
	r.refusesFor(2*time.Second, mover)
	r.vouchAt(mover)
	r.insist(mover, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
	noError(t, down.Start())
	r.insist(down, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
}

func TestAMajorityStartsThoughMostOfItHasNewAddresses(t *testing.T) {
	t.Parallel()
	r := newRig(t, 7)
	time.Sleep(2 * time.Second) // for the members to be saved
	killNodes(r.Nodes()...)
	moved, unmoved := r.Nodes()[:4], r.Nodes()[4]
	readdress(moved...)
	setJoin(unmoved, moved...)
	startNodes(t, moved...)
	r.awaitObjection(moved[0], "has a new address")
	startNodes(t, unmoved)
	for _, n := range r.Nodes()[:5] {
		r.vouchUntil(n, "/v1/tables")
	}
}

func TestAClusterMovesWithoutADeadNodeOnceThatIsGivenUp(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	moved, dead := r.Nodes()[:2], fmt.Sprint(r.storeID(r.Nodes()[2]))
	r.raiseBalances()
	time.Sleep(time.Second) // for the members to be saved
	killNodes(r.Nodes()...)
	readdress(moved...)
	startNodes(t, moved...)
	for _, n := range moved {
		r.awaitObjection(n, "nodes give-up")
	}
	_ = command(t, r.Cluster, "nodes", "give-up", dead, "--url", moved[0].URL, "--secret-file", r.SecretFile(), "--retry-for", "5s").Run()
	r.vouchAt(moved[0])
	r.keepTheirData(moved...)
}

func TestAFolderFromBeforeAMoveSaysWhyItWaits(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	n := r.Nodes()[1]
	backup, listen := r.backUp(n), n.Addr
	r.awaitWhole()
	r.raiseBalances() // a restart alone may leave the log as it was, and the backup would then be the very log that moves
	killNodes(r.Nodes()...)
	readdress(r.Nodes()...)
	r.revive()
	n.Kill()
	noError(t, faults.Restore(n.Dir, backup))
	setFlag(n, "--listen", listen)
	startNodes(t, n)
	r.awaitLogged(n, "moved or copied without this folder")
}

func TestInitsAtEachNodeOfARingMakeOneCluster(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	nodes := r.Nodes()
	killNodes(nodes...)
	for i, n := range nodes {
		noError(t, faults.EmptyFolder(n.Dir))
		setJoin(n, nodes[(i+1)%len(nodes)])
	}
	startNodes(t, nodes...)
	for _, n := range nodes {
		await(t, "the node to wait for init", func() bool { return strings.Count(readText(t, n.Log), "waiting to join a cluster") == 2 })
	}
	var keys atomic.Int32
	proof := initProof(t, r.Cluster)
	var inits sync.WaitGroup
	began := time.Now()
	for _, n := range nodes {
		inits.Go(func() {
			for a := (answer{}); notYet(a) && time.Since(began) < time.Minute; {
				a, _ = r.try(30*time.Second, n, http.MethodPost, "/v1/init", "", "Authorization", "Bearer "+proof)
				if a.status == http.StatusCreated {
					keys.Add(1)
				}
			}
		})
	}
	inits.Wait()
	must.Equal(t, "the clusters that were made", keys.Load(), 1)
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
	readdress(r.Nodes()[:4]...) // a move needs every member
	for _, n := range r.Nodes()[:4] {
		noError(t, n.Start())
	}
	await(t, "the node that was down to serve", func() bool {
		a, err := r.try(5*time.Second, stale, http.MethodGet, firstRow, "")
		return err == nil && a.status == http.StatusOK
	})
	r.holdsBalances(1)
}
