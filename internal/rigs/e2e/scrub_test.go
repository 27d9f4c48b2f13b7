package e2e

import (
	"bytes"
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

const manifestFiles = "data/store/MANIFEST-*"

// flipInPlace changes one bit of a text in the last of a node's files that has it. The node may be running.
func flipInPlace(t *testing.T, n *localcluster.Node, pattern, text string) {
	t.Helper()
	for _, path := range slices.Backward(must.Get(filepath.Glob(filepath.Join(n.Dir, pattern)))) {
		if at := bytes.Index([]byte(readText(t, path)), []byte(text)); at >= 0 {
			file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			must.Get(file.WriteAt([]byte{text[0] ^ 1}, int64(at)))
			noError(t, file.Close())
			return
		}
	}
	t.Fatalf("%s of node %d lacks %s", pattern, n.Number, text)
}

func TestDamageThatNoReadMeetsIsFoundAndRepaired(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	memos := r.putMemos(200)
	r.awaitWhole()
	for _, n := range r.Nodes() { // which puts the rows in the files
		noError(t, n.Stop())
	}
	r.revive()
	r.holdsMemos(r.Nodes()[0], memos)
	flipInPlace(t, r.Nodes()[0], faults.StoreFiles, memos[50][:16])
	flipInPlace(t, r.Nodes()[1], faults.LogFiles, memos[50][:16])
	flipInPlace(t, r.Nodes()[2], manifestFiles, "leveldb.BytewiseComparator")
	for _, n := range r.Nodes() {
		r.awaitLogged(n, "the scrubber has found damage")
	}
	for _, n := range r.Nodes() {
		awaitWithin(t, 3*time.Minute, "the node to be rebuilt", func() bool { return strings.Contains(readText(t, n.Log), "setting this node's data aside") })
	}
	r.awaitWhole()
	r.holdsMemos(r.Nodes()[0], memos)
}

func TestABadManifestHasANodeRebuiltOrStopsItWithItsFiles(t *testing.T) {
	t.Parallel()
	damaged := func(r *rig) (*rig, *localcluster.Node) {
		n := r.Nodes()[0]
		noError(t, n.Stop())
		manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(n.Dir, manifestFiles))))
		noError(t, os.Truncate(manifest, 39)) // its first record
		return r, n
	}

	r, n := damaged(newRig(t, 3))
	noError(t, n.Start())
	r.awaitLogged(n, "the store is damaged")
	r.awaitLogged(n, "setting this node's data aside")
	r.awaitWhole()
	r.holdsBalances(1)

	lone := must.Get(localcluster.Start(t.Context(), localcluster.Config{Binary: binary(t), Dir: t.TempDir(), Nodes: 1}))
	defer lone.Kill()
	r, n = damaged(rigOn(t, lone))
	tables := must.Get(filepath.Glob(filepath.Join(n.Dir, faults.StoreFiles)))
	_ = n.Start() // it may have exited by the time that this looks
	r.awaitLogged(n, "the store is damaged, and its files have been left as they are")
	await(t, "the lone node to exit", func() bool { return len(r.running()) == 0 })
	must.Equal(t, "its tables", must.Get(filepath.Glob(filepath.Join(n.Dir, faults.StoreFiles))), tables)
}
