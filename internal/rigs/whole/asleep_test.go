package whole

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// The image's replicas know only members that have left, and the leaders sleep in the belief that those replicas are level.
func TestAnOldDiskCatchesUpWithIdleRangesWhoseOtherMembersAreNew(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		q := newQueue(c)
		defer q.close()
		q.grow(3)
		c.AwaitWhole()
		all := c.Shuffled(c.Storage)
		old := all[0]
		image := old.Image()
		for _, m := range all[1:] {
			c.Add(meta.StorageNode).Start()
			c.AwaitWhole()
			c.Remove(c.ID(m))
			if !Await(time.Minute, func() bool { return !m.Running() }) {
				c.Fatalf("%v has not left", m)
			}
			c.Retire(m)
		}
		time.Sleep(10 * time.Second)
		old.PutBack(image)
		old.Start()
		time.Sleep(5 * time.Second)
		c.AwaitWhole()
		q.compareAll()
	})
}
