package whole

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Only a replica that is confirmed counts for a deletion, and each node keeps timers on its disk. Neither may outlast its cause.
func TestAfterAnUpheavalALeaseHasItsTimeAndDeletionsComplete(t *testing.T) {
	needLongStories(t)
	for name, upheaval := range map[string]func(c *Cluster, holders []*Machine){
		"a node is down": func(_ *Cluster, holders []*Machine) { holders[0].PowerOff() },
		"a replacement": func(c *Cluster, holders []*Machine) {
			holders[0].PowerOff()
			holders[0].Wipe()
			before := c.Logged("started")
			holders[0].Start()
			if !Await(outageTime, func() bool { return c.Logged("started") > before }) {
				c.Fatalf("the empty node did not join")
			}
		},
		"a move": func(c *Cluster, holders []*Machine) {
			holders[0].PowerOff()
			fresh := c.Add(holders[0].Role)
			fresh.PutBack(holders[0].Image())
			c.Retire(holders[0])
			fresh.Start()
		},
		"a recovery": func(c *Cluster, holders []*Machine) {
			c.loseForGood(holders[:2])
			time.Sleep(outageTime)
			c.recoverAll(func() {})
		},
		"an old image in a power cut": func(c *Cluster, holders []*Machine) {
			path, end := c.lease(90*time.Second), time.Now().Add(90*time.Second)
			c.Isolate(holders[0])
			time.Sleep(10 * time.Second)
			image := holders[0].Image()
			c.Heal()
			c.AwaitWhole()
			holders[0].PowerOff()
			holders[0].PutBack(image)
			cutPower(15*time.Second, c.Storage...)
			c.wantLeaseToEndAt(path, end)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
				c.addCounter("counter")
				c.AwaitWhole()
				holders, ctx := c.holdersOf("counter"), context.Background()
				admin := c.adminAt(holders[2])
				defer admin.Close()
				must.Get(admin.CreateKey(ctx, client.Key{Name: "doomed", Role: "writer"}))
				upheaval(c, holders)
				c.MustServe(failoverTime)
				c.check(errors.Join(admin.DeleteKey(ctx, "doomed"), admin.DeleteTable(ctx, "counter")))
			})
		})
	}
}
