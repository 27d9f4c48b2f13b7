package e2e

import (
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestHistoryTakesDiskOnlyForTheCellsThatChanged(t *testing.T) {
	t.Parallel()
	c := newChurn(t, startCluster(t, 1), 8000, 1667, 4, 0)
	in := c.export(client.ExportRequest{})
	c.write(1)
	c.untilKept(in)
	if files := c.flushedHistoryBytes(); files == 0 || files > float64(c.need(in))/20 {
		t.Errorf("after adds, the versions of %d bytes take %.0f", c.need(in), files)
	}
	c.wantFile(in)
}

func TestInstantsOfWideRowsAreHeldAcrossARollingUpgrade(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	old := filepath.Join(newRelease("027a84c0", "").programs(t), "tidemark")
	cluster := startWatched(t, localcluster.Config{Binary: old, Nodes: 3, ExportNodes: 1})
	c := newChurn(t, cluster, 4000, 1667, 6, 0)
	var held []instant
	churn := func() {
		c.write(0.2)
		c.replace(0.02)
		held = append(held, c.export(client.ExportRequest{}))
		c.write(0.2)
	}
	roll := func(executable string, nodes ...*localcluster.Node) {
		for _, n := range nodes {
			n.Kill()
			n.Command[0] = executable
			noError(t, n.Restart(t.Context()))
			churn()
		}
	}
	churn()
	roll(binary(t), cluster.AllNodes()...)
	roll(old, cluster.Nodes()[0]) // which replays what today's release has logged
	c.wantFile(held[1])
	roll(binary(t), cluster.Nodes()[0])
	c.until("the upgrade to be finished", func() bool { return command(t, cluster, "upgrade", "finish").Run() == nil })
	churn()

	c.untilKept(held...)
	before, needed := c.flushedHistoryBytes(), c.need(held...)
	c.write(1)
	c.untilKept(held...)
	if grown, more := c.flushedHistoryBytes()-before, 3*(c.need(held...)-needed); grown > float64(more)/5 {
		t.Errorf("after the upgrade, the versions of %d bytes take %.0f", more, grown)
	}
	roll(binary(t), cluster.Nodes()...)
	for len(held) > 0 {
		i := c.rng.IntN(len(held))
		c.wantFile(held[i])
		c.end(held[i])
		held = append(held[:i], held[i+1:]...)
		c.write(0.1)
	}
	c.untilKept()
}
