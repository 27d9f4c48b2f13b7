package whole

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Two voters' wall clocks hide an outage. The third times the lease to its end, and restarts before it is heard.
func TestAVoterThatRanThroughAHiddenOutageStillShowsItAfterARestart(t *testing.T) {
	var answer error
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, third := c.lease(20*time.Second), c.Storage[2]
		time.Sleep(time.Second)
		c.Isolate(third)
		hideOutage(25*time.Second, c.Storage[:2]...)
		third.Restart()
		c.Heal()
		c.MustServe(HealTime)
		Await(HealTime, func() bool { return third.Call(http.MethodGet, "/healthz", "", nil) == nil })
		answer = third.Call(http.MethodGet, path, "", nil)
	})
	known.Bug(t, "lease-timer-lost", func() error {
		if answer == nil {
			return known.Broken("an export is served after its lease ran out in an outage")
		}
		return nil
	})
}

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
