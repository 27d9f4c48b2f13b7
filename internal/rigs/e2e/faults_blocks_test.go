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
			for _, id := range []int{50, 150} {
				_, _ = r.try(time.Second, victims[1-i], http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "")
			}
			return strings.Contains(readText(t, n.Log), "keeping this node's data in place")
		})
	}
	r.insist(victims[0], http.MethodGet, "/v1/tables/t/row?id=3999", "").is(200).has("row.balance", "2")
	noError(t, r.Nodes()[0].Start())
	for _, n := range victims {
		r.awaitLogged(n, "setting this node's data aside")
	}
	r.awaitWhole()
	for id, memo := range memos {
		r.insist(victims[0], http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "").is(200).has("row.memo", memo)
	}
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
	for id, memo := range memos {
		r.insist(emptied, http.MethodGet, fmt.Sprint("/v1/tables/t/row?id=", id), "").is(200).has("row.memo", memo)
	}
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
