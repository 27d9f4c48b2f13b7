package whole

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// One voter has been demoted and another expelled, and the power fails before the survivor has a new partner.
func TestAPowerCutJustAfterAnExpulsionNeedsNoOperator(t *testing.T) {
	needLongStories(t)
	var unavailable int
	Run(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		holders := c.holdersOf("counter")
		holders[0].PowerOff()
		time.Sleep(outageTime)
		holders[1].PowerOff()
		for end := time.Now().Add(outageTime); c.Logged("go on without the one that is silent") == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				c.Fatalf("no voter has been expelled")
			}
		}
		c.cutPowerAndStart(c.Machines()...)
		time.Sleep(outageTime)
		unavailable = c.Status().Unavailable
		c.Vouch()
	})
	known.Sometimes(t, "power-cut-after-expulsion", func() error {
		if unavailable > 0 {
			return known.Broken("%d ranges wait, though every node has returned", unavailable)
		}
		return nil
	})
}

// This is [TestAFounderThatReplaysItsFirstMomentsDoesNotStayALoneVoter], with a kill that comes before the founder has corrected its folder.
func TestAFounderThatIsKilledJustAfterItsReplayDoesNotStayALoneVoter(t *testing.T) {
	needLongStories(t)
	served, finished := false, false
	Try(t, Options{Storage: 3}, func(c *Cluster) {
		founder := c.replayFounder()
		for before := c.Logged("started"); c.Logged("started") == before; {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		founder.Kill()
		c.Heal()
		for _, m := range c.Storage {
			if !m.Running() {
				m.Start()
			}
		}
		served, finished = c.Clients.Write(2*outageTime), true
	})
	known.Sometimes(t, "founder-killed-after-replay", func() error {
		if !finished {
			return errors.New("the story ended early")
		} else if !served {
			return known.Broken("no transaction commits, though every node runs and only one disk has gone back")
		}
		return nil
	})
}

func TestAGiveUpThatACutOffNodeHasAcceptedTakesEffect(t *testing.T) {
	needLongStories(t)
	var refusal error
	var served bool
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		survivor, partner, demoted := c.Storage[0], c.Storage[1], c.Storage[2]
		path := fmt.Sprintf("/v1/nodes/%d/give-up", c.ID(partner))
		c.Isolate(demoted)
		time.Sleep(outageTime)
		partner.PowerOff()
		time.Sleep(5 * time.Second)
		refusal = demoted.callWithSecret(http.MethodPost, path, "", nil)
		c.Heal()
		if served = c.Clients.Write(outageTime); !served {
			if err := survivor.callWithSecret(http.MethodPost, path, "", nil); err != nil {
				c.Fatalf("a give-up at the survivor got %v", err)
			}
		}
		c.MustServe(failoverTime)
		c.Retire(partner)
		c.Add(partner.Role).Start()
	})
	known.Sometimes(t, "give-up-at-cut-off-node", func() error {
		if refusal == nil && !served {
			return known.Broken("the give-up was accepted, and the cluster still waits after the cut has healed")
		}
		return nil
	})
}
