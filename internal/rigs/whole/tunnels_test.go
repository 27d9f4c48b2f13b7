package whole

import (
	"net/http"
	"testing"
	"time"
)

const tunnelMade, tunnelEnded = "another node carries the connection", "the connection through another node has ended"

// One of a range's nodes is cut from both of its partners, though the two other nodes reach all three.
func TestARangeWhoseMemberIsCutFromBothPartnersServesAfterAPowerCut(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		holders := c.holdersOf("counter")
		c.Cut(holders[0], holders[1:]...)
		cutPower(time.Second, c.Storage...)
		time.Sleep(failoverTime)
		if err := holders[1].Call(http.MethodGet, counterRow, "", nil); err != nil {
			c.Fatalf("every node runs and is heard, and a read gets %v", err)
		}
		c.keepsServing(5*time.Second, c.Storage...)
		if _, err := commitOnce(c.Storage, "one", addOne("counter")); err != nil {
			c.Fatalf("a write gets %v", err)
		}
	})
}

// The meta group is parted too, and only an export node reaches both sides.
func TestACutMemberThatNeedsASnapshotHoldsNothingUpAfterAPowerCut(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		apart := c.Pick(c.Storage)
		c.Cut(apart, Without(c.Storage, apart)...)
		c.CutLogs(outageTime)
		if c.fewestVoters() != 3 {
			c.Fatalf("the cut node has lost a vote already")
		}
		cutPower(time.Second, c.Machines()...)
		c.MustServe(outageTime)
		time.Sleep(failoverTime)
		if made, ended := c.Logged(tunnelMade), c.Logged(tunnelEnded); made == 0 || ended != made {
			c.Fatalf("%d tunnels were made, and %d have ended", made, ended)
		}
		cutPower(time.Second, c.Pick(Without(c.Storage, apart)))
		c.MustServe(outageTime)
	})
}

func TestAPowerCutWithSoundLinksMakesNoTunnel(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.cutPowerAndStart(Without(c.Machines(), c.Storage[0])...)
		c.Storage[0].Start()
		c.AwaitWhole()
		if made := c.Logged(tunnelMade); made != 0 {
			c.Fatalf("%d tunnels were made", made)
		}
	})
}
