package e2e

import (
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
