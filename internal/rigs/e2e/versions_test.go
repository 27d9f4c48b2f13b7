package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// The second cluster is what a restore makes: the same rows, written by the same steps.
func TestTwoClustersShareNoVersions(t *testing.T) {
	t.Parallel()
	first, second := newChurn(t, startCluster(t, 1), 100, 256, 1, 0), newChurn(t, startCluster(t, 1), 100, 256, 1, 0)
	addIfAsIn := func(c *churn) error {
		row, err := c.client.Get(t.Context(), churnTable, c.key(0))
		noError(t, err)
		_, err = second.client.Commit(t.Context(), client.Add(churnTable, c.key(0), ledger.BalanceColumn, 1).If(row.Version))
		return err
	}
	if err := addIfAsIn(first); client.CodeOf(err) != client.ConditionFailed {
		t.Fatalf("a write with the other cluster's version got %v", err)
	}
	noError(t, addIfAsIn(second))
}

func TestAFolderThatIsPutBackRepeatsNoVersion(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	n, saved := r.Nodes()[0], filepath.Join(t.TempDir(), "copy")
	noError(t, errors.Join(n.Stop(), os.CopyFS(saved, os.DirFS(n.Dir))))
	firstWrite := func() string {
		noError(t, errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(saved)), n.Start()))
		defer n.Kill()
		return r.insist(n, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200).body
	}
	if first, second := firstWrite(), firstWrite(); first == second {
		t.Errorf("two different writes both got %s", first)
	}
}
