package e2e

import (
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Release 0.5 would take a pointer for a row, so there must be no runs while it can come back.
func TestAnInstantHasHistoryFromBothSidesOfARollingUpgradeToRuns(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	old := filepath.Join(newRelease("027a84c0", "").programs(t), "tidemark")
	cluster := startWatched(t, localcluster.Config{Binary: old, Nodes: 3})
	c := newChurn(t, cluster, 4000, 1667, 4, 0)
	nodesWithRuns := func() (count int) {
		for _, n := range cluster.Nodes() {
			count += min(1, len(must.Get(filepath.Glob(filepath.Join(n.Dir, "data", "store", "runs", "*")))))
		}
		return count
	}
	roll := func(executable string) {
		for _, n := range cluster.Nodes() {
			noError(t, n.Stop()) // which flushes its store
			n.Command[0] = executable
			noError(t, n.Restart(t.Context()))
			c.replace(0.05)
		}
	}
	before := c.export(client.ExportRequest{})
	for _, executable := range []string{binary(t), old, binary(t)} {
		roll(executable)
		must.Equal(t, "nodes with runs before the upgrade is finished", nodesWithRuns(), 0)
	}
	c.until("the upgrade to be finished", func() bool { return command(t, cluster, "upgrade", "finish").Run() == nil })
	c.replace(0.2)
	after := c.export(client.ExportRequest{})
	roll(binary(t))
	must.Equal(t, "nodes with runs", nodesWithRuns(), 3)
	c.replace(0.3)
	killNodes(cluster.Nodes()[0])
	noError(t, cluster.Nodes()[0].Restart(t.Context()))

	c.wantFile(before)
	c.end(before)
	c.untilKept(after)
	c.wantFile(after)
	c.end(after)
	c.untilKept()
	c.until("the runs to go", func() bool { return nodesWithRuns() == 0 })
}
