package whole

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestAPairStaysAPairIfItsDeadNodeIsGivenUpAfterItsSuccessorJoined(t *testing.T) {
	Run(t, Options{Storage: 2}, func(c *Cluster) {
		dead := Without(c.Storage, c.Oracle())[0]
		id := c.ID(dead)
		c.Retire(dead)
		time.Sleep(10 * time.Second)
		c.Add(meta.StorageNode).Start()
		if !Await(time.Minute, func() bool { return len(c.Status().Nodes) == 3 }) {
			c.Fatalf("the successor has not joined")
		}
		c.GiveUp(id)
		c.AwaitWhole()
	})
}
