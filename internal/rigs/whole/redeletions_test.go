package whole

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Each call here is a new request, as when a command is run again. "Not found" would tell its admin that the deletion is complete.
func TestAnotherDeletionOfANameSharesThePendingOnesOutcome(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		frozen, ids := c.countersMajority()
		admin, ctx := c.adminAt(Without(c.Storage, frozen...)[0]), context.Background()
		defer admin.Close()
		must.Get(admin.CreateKey(ctx, client.Key{Name: "doomed", Role: "writer"}))
		frozen[0].Suspend()
		frozen[1].Suspend()
		for range 2 {
			c.mustBePending(admin.DeleteKey(ctx, "doomed"), ids)
			c.mustBePending(admin.DeleteTable(ctx, "counter"), ids)
		}
		c.wantRefusal(admin.DeleteKey(ctx, "counter"), base.NotFound, "counter")

		time.AfterFunc(3*time.Second, frozen[0].Resume)
		ofTable := make(chan error, 1)
		go func() { ofTable <- admin.DeleteTable(ctx, "counter") }()
		c.check(errors.Join(admin.DeleteKey(ctx, "doomed"), <-ofTable))
		c.wantRefusal(admin.DeleteKey(ctx, "doomed"), base.NotFound, "doomed")
		c.wantRefusal(admin.DeleteTable(ctx, "counter"), base.TableNotFound, "counter")
		c.Mend()
	})
}
