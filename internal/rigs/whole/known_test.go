package whole

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// One of a range's nodes is cut from both of its partners, though the two other nodes reach all three.
func TestARangeWhoseMemberIsCutFromBothPartnersServesAfterAPowerCut(t *testing.T) {
	needLongStories(t)
	var refusal error
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounter("counter")
		c.AwaitWhole()
		holders := c.holdersOf("counter")
		c.Cut(holders[0], holders[1:]...)
		cutPower(time.Second, c.Storage...)
		time.Sleep(failoverTime)
		refusal = holders[1].Call(http.MethodGet, counterRow, "", nil)
		c.Vouch()
		if _, err := commitOnce(c.Storage, "one", addOne("counter")); err != nil {
			c.Fatalf("after a vouch: %v", err)
		}
		c.Clients.Rest(false)
	})
	known.Bug(t, "cut-member-after-power-cut", func() error {
		if refusal != nil {
			return known.Broken("every node runs and is heard, and a read gets %v", refusal)
		}
		return nil
	})
}
