package whole

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/server/node"
)

func TestANodeWithSlowSyncsLeadsNothingUntilItHasRecovered(t *testing.T) {
	needLongTests(t)
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		for _, each := range c.Storage { // a split waits for the log under a mutex, and virtual time would then never end a sync
			each.Stop()
			each.Tune = func(cfg *node.Config) { cfg.SplitBytes = 1 << 30 }
			each.Start()
			c.AwaitWhole()
		}
		m := c.Oracle()
		id := c.ID(m)
		for _, each := range c.Storage {
			each.SetSyncTime(time.Millisecond) // one that takes no time looks like none
		}
		m.SetSyncTime(50 * time.Millisecond)
		c.awaitNode(id, 10*time.Second, "leads nothing", func(n client.Node) bool { return n.Leaders == 0 && !n.Oracle && n.Yielding == "slow" })
		for _, each := range c.Storage {
			each.SetSyncTime(50 * time.Millisecond)
		}
		c.awaitNode(id, 30*time.Second, "is like the others", func(n client.Node) bool { return n.Yielding == "" })
		if time.Sleep(10 * time.Second); c.Logged("far slower than the others") != 1 {
			c.Fatalf("a node was taken for slow while all were")
		}
	})
}
