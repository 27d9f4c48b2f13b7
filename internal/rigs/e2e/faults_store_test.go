package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestANodeThatCannotFlushStopsAndIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary(t), Dir: t.TempDir(), Nodes: 3})
	noError(t, err)
	t.Cleanup(cluster.Kill)
	r := rigOn(t, cluster)
	victim, witness := r.Nodes()[2], r.Nodes()[0]
	path, oldID := r.export(""), r.storeID(victim)

	store := filepath.Join(victim.Dir, "data", "store")
	noError(t, os.Rename(store, store+".gone"))
	r.raiseBalances()
	r.insist(witness, http.MethodPost, "/v1/tables", accountsTable("flushes")) // a new replica flushes the store
	await(t, "the node to stop", func() bool { return victim.PID() == 0 })
	if log := victim.LogTail(1000); victim.ExitError() == nil || strings.Count(log, store) != 1 || !strings.Contains(log, "the node cannot go on") {
		t.Fatalf("it ended with %v, and logged:\n%s", victim.ExitError(), log)
	}
	r.raiseBalances()

	noError(t, victim.Start())
	await(t, "the node to give up its data", func() bool { id := r.storeID(victim); return id != 0 && id != oldID })
	r.awaitWhole()
	r.exportAlone(victim, map[string]string{path: r.file, r.export(""): accountsAt(3)})
}
