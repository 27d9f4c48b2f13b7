package whole

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

func TestANodeLeavesAlthoughACrashLeftPartsOfALoadUnbegun(t *testing.T) {
	eachSeed(t, Options{Storage: 4}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.AwaitWhole()
		b := c.beginBulkLoad(1, 16, 20*time.Millisecond)
		defer b.Close()
		for _, m := range c.Storage {
			m.SetDelay(40 * time.Millisecond)
		}
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		_ = b.SendParts(ctx, b.load, b.parts, func(int) { // the other parts are cut short
			for _, m := range c.Storage {
				m.Kill()
			}
			stop()
		})
		c.Mend()
		c.AwaitWhole()

		leaver := c.Pick(c.Storage)
		id := c.ID(leaver)
		c.Remove(id)
		if !Await(3*time.Minute, func() bool {
			return !slices.ContainsFunc(c.Status().Nodes, func(n client.Node) bool { return n.ID == id })
		}) {
			c.Fatalf("node %d has not left", id)
		}
		c.Retire(leaver)
		again := c.beginBulkLoad(1, 4, 0)
		defer again.Close()
		b.must("abandoning the load", b.AbandonLoad(context.Background(), b.load.ID))
		again.must("loading again", again.run())
		again.check()
	})
}
