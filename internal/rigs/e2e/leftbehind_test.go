package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAReturningWitnessKeepsTheWritesThatAClusterWentOnWithout(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 3)
	witness, forgetful, absent := r.forgetWrites()
	startNodes(t, forgetful, absent)
	r.vouchAt(forgetful)
	r.insist(absent, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")

	startNodes(t, witness)
	r.insist(witness, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
	r.awaitWhole()
	r.holdsBalances(1)
	r.awaitLogged(witness, "tidemark ranges rescue")

	rescue := func(from string) (string, error) {
		cmd := command(t, r.Cluster, "ranges", "rescue", "--json", from, t.TempDir())
		cmd.Stderr = nil
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	out, _ := rescue(witness.Dir)
	wantSaid(t, out, "is in use")
	out, _ = rescue(t.TempDir())
	wantSaid(t, out, "neither a node's folder")

	kept := must.Get(filepath.Glob(filepath.Join(witness.Dir, "outgrown-*")))
	must.Equal(t, "folders that were kept", len(kept), 1)
	rows := 0
	for _, path := range gjson.Get(must.Get(rescue(kept[0])), "#.path").Array() {
		for line := range strings.Lines(readText(t, path.String())) {
			must.Equal(t, "a rescued balance", gjson.Get(line, "balance").Int(), 2)
			rows++
		}
	}
	must.Equal(t, "rescued rows", rows, accountRows)
}

// Only several old disks let a cluster go on with no operator's word.
func TestAReturningWitnessStopsAClusterThatWentOnWithoutItsWrites(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	type node = localcluster.Node
	for name, witnessIs := range map[string]struct{ away, back func(*node) error }{"stopped": {(*node).Stop, (*node).Start}, "paused": {(*node).Pause, (*node).Resume}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			witness, images := must.Get(r.AddExportNode(t.Context())), map[*node]string{}
			time.Sleep(2 * time.Second) // for the members to be saved
			killNodes(r.Nodes()...)
			for _, n := range r.Nodes() {
				images[n] = t.TempDir()
				noError(t, faults.CopyFolder(images[n], n.Dir))
			}
			startNodes(t, r.Nodes()...)
			r.insist(witness, http.MethodPost, "/v1/txn", addToAll()).is(200)
			time.Sleep(3 * time.Second) // for the marks to spread
			noError(t, witnessIs.away(witness))
			killNodes(r.Nodes()...)
			for n, image := range images {
				noError(t, faults.Restore(n.Dir, image))
			}
			startNodes(t, r.Nodes()...)
			r.insist(r.Nodes()[0], http.MethodGet, firstRow, "").is(200) // nothing that these have differs from an honest restart

			noError(t, witnessIs.back(witness))
			for _, n := range r.Nodes() {
				r.awaitObjection(n, "gone on without writes that it had acknowledged")
			}
			r.awaitObjection(witness, "keeps its data")
			outgrown := filepath.Join(witness.Dir, "outgrown-*")
			must.Equal(t, "the folders that it has given up", len(setAside(witness))+len(must.Get(filepath.Glob(outgrown))), 0)

			r.vouchAt(r.Nodes()[0])
			r.insist(witness, http.MethodGet, firstRow, "").is(200).has("row.balance", "1")
			must.Equal(t, "the folders that it keeps", len(must.Get(filepath.Glob(outgrown))), 1)
			r.holdsBalances(1)
		})
	}
}
