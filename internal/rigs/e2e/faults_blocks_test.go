package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// putMemos gives the first rows long memos, and leaves every balance at 2.
func (r *rig) putMemos(count int) []string {
	random, memos := rand.New(rand.NewPCG(1, 1)), make([]string, count)
	var ops []string
	for id := range memos {
		for range 200 { // so that it is stored as it is, in a block with no other kind of record
			memos[id] += fmt.Sprintf("%016x", random.Uint64())
		}
		ops = append(ops, fmt.Sprintf(`{"op":"put","table":"t","row":{"id":%d,"balance":1,"memo":%q}}`, id, memos[id]))
	}
	r.insist(r.Nodes()[0], http.MethodPost, "/v1/txn", txnBody(ops...)).is(200)
	r.raiseBalances() // so that the transaction is no longer part of any range's state
	return memos
}

func TestABadBlockOnEachOfTwoNodesLosesNothing(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	memos := r.putMemos(200)
	r.awaitWhole()
	victims := r.Nodes()[1:]
	for _, n := range r.Nodes() {
		noError(t, n.Stop())
	}
	for i, n := range victims {
		flipIn(t, n, memos[50+100*i][:16])
	}
	// With the sound node down, each of the two leads in turn and meets its block, and neither can be spared.
	for _, n := range victims {
		noError(t, n.Start())
	}
	for i, n := range victims {
		await(t, "the node to meet its bad block", func() bool {
			r.vouch() // each time, since a node restarts when it meets its block
			for _, id := range []int{50, 150} {
				_, _ = r.try(time.Second, victims[1-i], http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "")
			}
			return strings.Contains(readText(t, n.Log), "keeping this node's data in place")
		})
	}
	r.vouch()
	r.insist(victims[0], http.MethodGet, "/v1/tables/t/row?id=3999", "").is(200).has("row.balance", "2")
	noError(t, r.Nodes()[0].Start())
	for _, n := range victims {
		r.awaitLogged(n, "setting this node's data aside")
	}
	r.awaitWhole()
	r.holdsMemos(victims[0], memos)
}

// flipIn changes one bit of a text, wherever a node's store has it.
func flipIn(t *testing.T, n *localcluster.Node, text string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(n.Dir, faults.StoreFiles))
	flipped := false
	for _, path := range paths {
		data := []byte(readText(t, path))
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			data[at] ^= 1
			flipped = true
			noError(t, os.WriteFile(path, data, 0o600))
		}
	}
	if !flipped {
		t.Fatalf("the store of node %d lacks %s", n.Number, text)
	}
}

// damageAllBut stops one node of three, and restarts the others with a bad block that they know of, in the rows 50 and 150.
func (r *rig) damageAllBut(spared *localcluster.Node, memos []string) {
	r.awaitWhole()
	for _, n := range r.Nodes() {
		noError(r.t, n.Stop())
	}
	for i, n := range slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return n == spared }) {
		flipIn(r.t, n, memos[50+100*i][:16])
		noError(r.t, os.WriteFile(filepath.Join(n.Dir, "data", "bad-block"), nil, 0o600))
		noError(r.t, n.Start())
	}
	r.vouch()
	r.insist(r.running()[0], http.MethodGet, "/v1/tables/t/row?id=3999", "").is(200)
}

func TestANewDiskIsLetInBesideTwoNodesWithBadBlocks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	memos, emptied, victims := r.putMemos(200), r.Nodes()[0], r.Nodes()[1:]
	r.damageAllBut(emptied, memos)
	noError(t, faults.EmptyFolder(emptied.Dir))
	noError(t, emptied.Start())
	for _, n := range victims {
		r.awaitLogged(n, "setting this node's data aside")
	}
	r.awaitWhole()
	r.holdsMemos(emptied, memos)
}

func TestABadBlockOnEachOfThreeNodesStopsNoExport(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	memos := r.putMemos(300)
	path := r.export("")
	r.awaitWhole()
	for _, n := range r.Nodes() {
		noError(t, n.Stop())
	}
	for i, n := range r.Nodes() {
		flipIn(t, n, memos[50+100*i][:16])
		noError(t, n.Start())
	}
	r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables", "").is(200)
	const patience = 20 * time.Second
	random, began := rand.New(rand.NewPCG(1, 1)), time.Now()
	for ; time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		if a, err := r.try(5*time.Second, r.Nodes()[random.IntN(3)], http.MethodGet, path, ""); err == nil && !notYet(a) {
			t.Logf("the download ended after %v", time.Since(began))
			for id, memo := range memos {
				if !strings.Contains(a.is(200).body, memo) {
					t.Fatalf("it lacks row %d", id)
				}
			}
			return
		}
	}
	t.Fatalf("no download ends in %v, although every row has two sound copies", patience)
}

// Every voter has the whole log, and none can apply it.
func TestStatusDoesNotCallAStalledRangeWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	memos, n := r.putMemos(100), r.Nodes()[0]
	r.awaitWhole()
	for _, n := range r.Nodes() {
		noError(t, n.Stop())
	}
	for _, n := range r.Nodes() {
		flipIn(t, n, memos[50][:16])
		noError(t, os.WriteFile(filepath.Join(n.Dir, "data", "bad-block"), nil, 0o600))
		noError(t, n.Start())
	}
	r.awaitWrite(n)
	_, _ = r.try(time.Second, n, http.MethodPost, "/v1/txn", txnBody(addOp("t", 50, 1)))
	r.awaitLogged(n, "waits to be mended")
	for range 30 {
		if a := r.insist(n, http.MethodGet, "/v1/status", "").is(200); strings.Contains(a.body, `"under_replicated":0`) {
			t.Fatalf("a range takes no write, and the status is %s", a.body)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func TestAWriteToBadBlocksDoesNotEndARangeThatHasNoSoundCopy(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	memos := r.putMemos(200)
	r.damageAllBut(r.Nodes()[0], memos)
	emptied, victim := r.Nodes()[0], r.Nodes()[1]
	_, _ = r.try(3*time.Second, victim, http.MethodPost, "/v1/txn", txnBody(addOp("t", 50, 1), addOp("t", 150, 1)))
	noError(t, faults.EmptyFolder(emptied.Dir))
	noError(t, emptied.Start())
	r.awaitWrite(victim)
	for _, n := range r.Nodes()[1:] {
		r.awaitLogged(n, "setting this node's data aside")
	}
	r.awaitWhole()
	r.holdsMemos(emptied, memos)
}

func TestAWriteToABadBlockOnTheOnlyVoterOfTwoLosesNothing(t *testing.T) {
	t.Parallel()
	r := newPair(t)
	memos, voter := r.putMemos(200), r.Nodes()[0]
	noError(t, voter.Stop())
	noError(t, voter.Start())
	r.insist(voter, http.MethodPost, "/v1/txn", txnBody(addOp("t", 50, 1))).is(200)
	voter.Kill() // so that the write is applied again, before anything else reads the store
	flipIn(t, voter, memos[50][:16])
	noError(t, voter.Start())
	r.awaitLogged(voter, "keeping this node's data in place")
	r.awaitWrite(voter)
	r.holdsMemos(voter, memos)
	r.insist(voter, http.MethodGet, "/v1/tables/t/row?id=50", "").is(200).has("row.balance", "3")
}

func TestABadBlockInEveryFileOfTheOnlyVoterOfTwoLosesNothing(t *testing.T) {
	t.Parallel()
	r := newPair(t)
	voter, path := r.Nodes()[0], r.export("")
	r.raiseBalances()
	noError(t, voter.Stop())
	for _, file := range must.Get(filepath.Glob(filepath.Join(voter.Dir, faults.StoreFiles))) {
		data := []byte(readText(t, file))
		data[10] ^= 1 // in its first block
		noError(t, os.WriteFile(file, data, 0o600))
	}
	noError(t, voter.Start())
	r.raiseBalances()
	r.serves(path, accountsAt(1))
	r.holdsBalances(3)
}

// awaitWrite requires that the first range takes a write soon.
func (r *rig) awaitWrite(n *localcluster.Node) {
	r.t.Helper()
	const patience = 20 * time.Second
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if a, _ := r.try(time.Second, n, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))); a.status == 200 {
			return
		}
	}
	r.t.Fatalf("the range takes no write in %v, although every row has a sound copy", patience)
}

func (r *rig) holdsMemos(n *localcluster.Node, memos []string) {
	r.t.Helper()
	for id, memo := range memos {
		r.insist(n, http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "").is(200).has("row.memo", memo)
	}
}
