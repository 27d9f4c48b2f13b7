package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/must"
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
