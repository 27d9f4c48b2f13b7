package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// These tests put the disks of a cluster of three back to images.

// forgetWrites raises the balances on two of three storage nodes, kills those, and rolls the whole disk of one back.
func (r *rig) forgetWrites() (witness, forgetful, absent *localcluster.Node) {
	witness, forgetful, absent = r.Nodes()[0], r.Nodes()[1], r.Nodes()[2]
	image := r.t.TempDir()
	killNodes(forgetful, absent)
	noError(r.t, faults.CopyFolder(image, forgetful.Dir))
	startNodes(r.t, forgetful)
	r.vouchAt(forgetful)
	r.raiseBalances()
	time.Sleep(3 * time.Second) // for the marks to spread, and be saved
	killNodes(witness, forgetful)
	noError(r.t, faults.Restore(forgetful.Dir, image))
	return witness, forgetful, absent
}

func TestARolledBackDiskLosesNoWriteWhileItsWitnessIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetWrites()
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	r.refusesFor(6*time.Second, absent)
	noError(t, witness.Start())
	r.holdsBalances(2)
	r.keepTheirData(r.Nodes()...)
}

func TestAWitnessThatStartsAMomentLateIsHeard(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetWrites()
	startNodes(t, forgetful, absent)
	time.Sleep(time.Second / 2)
	startNodes(t, witness)
	r.holdsBalances(2)
}

func TestARolledBackDiskLosesNoWriteWhileItsWitnessIsPaused(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent, image := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2], t.TempDir()
	killNodes(forgetful, absent)
	noError(t, faults.CopyFolder(image, forgetful.Dir))
	startNodes(t, forgetful)
	r.vouchAt(forgetful)
	r.raiseBalances()
	noError(t, witness.Pause())
	forgetful.Kill()
	noError(t, faults.Restore(forgetful.Dir, image))
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	r.refusesFor(6*time.Second, absent)
	noError(t, witness.Resume())
	r.holdsBalances(2)
}

// The image lacks only one write to one range, which its witness may not know to be committed.
func TestAnImageOfARunningNodeLosesNotEvenTheLastWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent, image := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2], t.TempDir()
	absent.Kill()
	r.raiseBalances()
	time.Sleep(time.Second) // for both logs to come to rest
	noError(t, errors.Join(forgetful.Pause(), faults.CopyFolder(image, forgetful.Dir), forgetful.Resume()))
	r.insist(witness, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200)
	killNodes(witness, forgetful)
	noError(t, faults.Restore(forgetful.Dir, image))
	startNodes(t, forgetful, absent)
	r.refusesFor(5*time.Second, absent)
	startNodes(t, witness)
	for _, n := range r.Nodes() {
		r.insist(n, http.MethodGet, firstRow, "").is(200).has("row.balance", "3")
	}
}

func TestAnExportNodeTakesBackOneRolledBackDisk(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	exporter, err := r.AddExportNode(t.Context())
	noError(t, err)
	r.insist(exporter, http.MethodGet, firstRow, "").is(200)
	time.Sleep(2 * time.Second) // for the storage nodes to save its address
	witness, forgetful, absent := r.forgetWrites()
	exporter.Kill()
	noError(t, exporter.Start())
	time.Sleep(time.Second) // for it to read its log
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	refuses := func() {
		for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if a, _ := r.try(time.Second, absent, http.MethodGet, firstRow, ""); !notYet(a) {
				t.Fatalf("without the only node that has the last write, the answer is %d %s", a.status, a.body)
			}
		}
	}
	refuses()
	killNodes(exporter, forgetful)
	noError(t, forgetful.Start())
	refuses()
	noError(t, witness.Start())
	r.holdsBalances(2)
	startNodes(t, exporter)
	r.keepTheirData(r.AllNodes()...)
	must.Equal(t, "whether it has dropped its observers", strings.Contains(readText(t, exporter.Log), "rejoining with none"), false)
}

func TestARunningExportNodeForgetsWhatARollbackHasUndone(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	founders, copies := r.Nodes(), map[int]string{}
	exporter, err := r.AddExportNode(t.Context())
	noError(t, err)
	time.Sleep(2 * time.Second) // for the members to be saved
	killNodes(founders...)
	for _, n := range founders {
		copies[n.Number] = t.TempDir()
		noError(t, faults.CopyFolder(copies[n.Number], n.Dir))
	}
	startNodes(t, founders...)
	r.addNodes(2)
	var keys []string
	for id := 50; id < accountRows; id += 100 {
		keys = append(keys, fmt.Sprintf(`{"id":%d}`, id))
	}
	r.insist(founders[0], http.MethodPost, "/v1/tables/t/split", `{"keys":[`+strings.Join(keys, ",")+`]}`).is(204)
	time.Sleep(12 * time.Second) // for ranges and leaderships to move to the new nodes
	r.insist(exporter, http.MethodPost, "/v1/txn", addToAll()).is(200)
	killNodes(r.Nodes()...)
	for _, n := range founders {
		noError(t, faults.Restore(n.Dir, copies[n.Number]))
	}
	startNodes(t, founders...)
	r.refusesFor(3*time.Second, founders[0])
	r.vouchAt(founders[0])
	for id := 0; id < accountRows; id += 50 {
		r.insist(exporter, http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "").is(200).has("row.balance", "1")
	}
	r.awaitLogged(exporter, "the cluster has gone on from another history")
	r.awaitLogged(exporter, "it is kept until you delete it")
}

func TestAnExportNodeHoldsUpNoHonestRestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	_, err := r.AddExportNode(t.Context())
	noError(t, err)
	r.Nodes()[2].Kill()
	r.raiseBalances()
	time.Sleep(2 * time.Second) // for the marks to spread
	killNodes(r.Nodes()[:2]...)
	noError(t, r.Nodes()[1].Start())
	noError(t, r.Nodes()[2].Start())
	r.vouchAt(r.Nodes()[1])
	r.holdsBalances(2)
}

// forgetID gives a stopped node the identity that it had while it waited to join.
func forgetID(t *testing.T, n *localcluster.Node) {
	f := must.Get(folder.Open(vfs.Default, n.Dir))
	noError(t, f.Load())
	noError(t, f.Update(func(id *folder.Identity) {
		*id = folder.Identity{Format: id.Format, Token: id.Token, Addr: id.Addr}
	}))
	noError(t, f.Close())
}

func TestAFolderFromBeforeItsNodeJoinedGetsANewID(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	n := r.Nodes()[1]
	for _, lost := range [][]string{{"log", "store"}, nil} { // the whole folder goes back, and then only its identity
		old := r.storeID(n)
		noError(t, n.Stop())
		forgetID(t, n)
		for _, part := range lost {
			noError(t, os.RemoveAll(filepath.Join(n.Dir, "data", part)))
		}
		noError(t, n.Start())
		r.insist(n, http.MethodGet, "/v1/tables", "").is(200)
		if id := must.Get(os.ReadFile(filepath.Join(n.Dir, "data", "identity.json"))); gjson.GetBytes(id, "node").Int() == int64(old) {
			t.Fatalf("it is node %d again, and nobody has vouched for it", old)
		}
		r.awaitWhole()
	}
	r.awaitLogged(n, "its identity has no id")
	r.holdsBalances(1)
}

// A start moves the log's sequence number up to the time of day.
func TestARestartDoesNotInflateTheCountOfSyncs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	n := r.Nodes()[0]
	noError(t, n.Restart(t.Context()))
	r.raiseBalances()
	if syncs := must.Get(metricOf(t.Context(), r.Cluster, n, "tidemark_log_syncs_total")); syncs < 1 || syncs > 1e6 {
		t.Errorf("the node counts %g syncs", syncs)
	}
}
