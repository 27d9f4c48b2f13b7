package e2e

import (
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
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// forgetWrites raises the balances on two of three storage nodes, kills those, and rolls the whole disk of one back.
func (r *rig) forgetWrites() (witness, forgetful, absent *localcluster.Node) {
	witness, forgetful, absent = r.Nodes()[0], r.Nodes()[1], r.Nodes()[2]
	image := r.t.TempDir()
	killNodes(forgetful, absent)
	noError(r.t, faults.CopyFolder(image, forgetful.Dir))
	noError(r.t, forgetful.Restart(r.t.Context()))
	r.raiseBalances()
	time.Sleep(3 * time.Second) // for the marks to spread, and be saved
	killNodes(witness, forgetful)
	noError(r.t, faults.RollBack(forgetful.Dir, image))
	return witness, forgetful, absent
}

func TestAWitnessThatStartsAMomentLateIsHeard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetWrites()
	noError(t, forgetful.Start())
	noError(t, absent.Start())
	time.Sleep(time.Second / 2)
	noError(t, witness.Start())
	r.holdsBalances(2)
}

func TestAnExportNodeKeepsARolledBackDiskFromMakingAMajority(t *testing.T) {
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
	killNodes(exporter, forgetful) // it remembers what it was told
	noError(t, forgetful.Start())
	refuses()
	noError(t, witness.Start())
	r.holdsBalances(2)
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
	for id := 0; id < accountRows; id += 50 {
		r.insist(exporter, http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "").is(200).has("row.balance", "1")
	}
	r.awaitLogged(exporter, "a storage node has been rolled back")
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
	r.holdsBalances(2)
}

// forgetID gives a stopped node the identity that it had while it waited to join.
func forgetID(t *testing.T, n *localcluster.Node) {
	f := must.Get(folder.Open(vfs.Default, n.Dir))
	noError(t, f.Load())
	noError(t, f.Update(func(id *folder.Identity) {
		*id = folder.Identity{Format: id.Format, Token: id.Token, Addr: id.Addr, File: id.File}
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

// forgetLastWrites images one of two running storage nodes, writes once to each of some ranges, kills both, and starts the image with the third node.
func (r *rig) forgetLastWrites(ranges int) (witness, forgetful, absent *localcluster.Node) {
	witness, forgetful, absent = r.Nodes()[0], r.Nodes()[1], r.Nodes()[2]
	image := r.t.TempDir()
	absent.Kill()
	r.raiseBalances()
	time.Sleep(time.Second) // for both logs to come to rest
	noError(r.t, forgetful.Pause())
	noError(r.t, faults.CopyFolder(image, forgetful.Dir))
	noError(r.t, forgetful.Resume())
	for quarter := range ranges {
		r.insist(witness, http.MethodPost, "/v1/txn", txnBody(addOp("t", quarter*accountRows/4, 1))).is(200)
	}
	killNodes(witness, forgetful)
	noError(r.t, faults.RollBack(forgetful.Dir, image))
	startNodes(r.t, forgetful, absent)
	r.insist(absent, http.MethodPost, "/v1/txn", addToAll()).is(200)
	return witness, forgetful, absent
}

const wentOnWithoutWrites = "gone on without writes that it had acknowledged"

// The witness has yet to hear that the writes are committed, so only its marks show that they are lost.
func TestAWitnessOfTheLastWritesStopsTheFollowerOfADiskThatIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetLastWrites(4)
	killNodes(forgetful, absent)
	startNodes(t, absent, witness)
	r.awaitObjection(absent, wentOnWithoutWrites)
}

func TestAWitnessOfTheLastWritesStopsNodesThatJoinedWithoutThem(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetLastWrites(4)
	r.addNodes(4)
	added := r.Nodes()[3:]
	for _, n := range added {
		if !strings.Contains(readText(t, filepath.Join(n.Dir, "data", "identity.json")), `"hearsay"`) {
			t.Fatalf("node %d has joined, and knows of no gap", n.Number)
		}
	}
	time.Sleep(2 * time.Second) // for the members to be saved
	killNodes(forgetful, absent)
	setJoin(witness, added...)
	startNodes(t, witness)
	r.awaitObjection(added[0], wentOnWithoutWrites)
}

func TestAWitnessOfOneLastWriteStopsTheCluster(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	witness, _, _ := r.forgetLastWrites(1)
	startNodes(t, witness)
	known.Sometimes(t, "old-disk", func() (err error) {
		await(t, "the witness to object, or to serve", func() bool {
			a, _ := r.try(5*time.Second, witness, http.MethodGet, firstRow, "")
			if a.status == 200 {
				err = known.Broken("the witness has dropped the write, and answers %.40s", a.body)
			}
			return err != nil || strings.Contains(a.body, wentOnWithoutWrites)
		})
		return err
	})
}

func TestAnImageOfALoneFounderHearsTheNodesThatJoinedSince(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	founder := r.Nodes()[0]
	image := r.backUp(founder)
	r.addNodes(2)
	r.awaitWhole()
	r.raiseAndRestore(founder, image)
	noError(t, faults.RollBack(founder.Dir, image))
	r.holdsBalances(2)
	startNodes(t, founder)
	r.insist(founder, http.MethodGet, firstRow, "").is(200).has("row.balance", "2")
}
