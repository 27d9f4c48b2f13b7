package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAnUpgradeThatMeetsATornManifestLeavesTheFolderToTheOldRelease(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	old := filepath.Join(releases[2].programs(t), "tidemark")
	lone := must.Get(localcluster.Start(t.Context(), localcluster.Config{Binary: old, Dir: t.TempDir(), Nodes: 1}))
	defer lone.Kill()
	r, n := rigOn(t, lone), lone.Nodes()[0]
	memos := r.putMemos(200)
	noError(t, n.Stop())
	servesWith := func(executable string) {
		t.Helper()
		n.Command[0] = executable
		noError(t, n.Start())
		noError(t, n.WaitReady(t.Context()))
		r.holdsMemos(n, memos)
		noError(t, n.Stop())
	}
	servesWith(old) // which puts the rows in the files
	tearManifest(t, n)

	n.Command[0] = binary(t)
	_ = n.Start() // it may have exited by the time that this looks
	r.awaitLogged(n, "start it once more before this one")
	await(t, "the node to exit", func() bool { return len(r.running()) == 0 })
	servesWith(old)
	servesWith(binary(t))
}

// The old release mends a manifest only beside a peer, so that one must not have been upgraded either.
func TestANodeWithATornManifestLetsNoPeerUpgrade(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	old := filepath.Join(releases[2].programs(t), "tidemark")
	pair := must.Get(localcluster.Start(t.Context(), localcluster.Config{Binary: old, Dir: t.TempDir(), Nodes: 1}))
	defer pair.Kill()
	r, torn, sound := rigOn(t, pair), pair.Nodes()[0], must.Get(pair.AddNode(t.Context()))
	memos := r.putMemos(200)
	time.Sleep(2 * time.Second) // for the members to be saved
	startWith := func(executable string) {
		killNodes(torn, sound)
		for _, n := range []*localcluster.Node{sound, torn} {
			n.Command[0] = executable
			noError(t, n.Start())
			time.Sleep(2 * time.Second) // in which the first listens for others
		}
	}
	killNodes(torn, sound)
	tearManifest(t, torn)
	startWith(binary(t))
	r.awaitLogged(torn, "start it once more before this one")
	for _, executable := range []string{old, binary(t)} {
		startWith(executable)
		r.holdsMemos(torn, memos)
	}
}

func tearManifest(t *testing.T, n *localcluster.Node) {
	manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(n.Dir, manifestFiles))))
	noError(t, os.WriteFile(manifest, []byte(readText(t, manifest)+"\x12\x34\x56\x78\x40\x00\x01abc"), 0o600))
}
