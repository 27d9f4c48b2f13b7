package whole

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestANodeThatEndsLeavesNoGoroutine(t *testing.T) {
	outcome := Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		for _, end := range []func(*Machine){(*Machine).Stop, (*Machine).Kill, (*Machine).PowerOff} {
			m := c.Oracle()
			end(m)
			c.MustServe(10 * time.Second)
			m.Start()
			c.AwaitWhole()
		}
	})
	if len(outcome.Stuck) > 0 {
		t.Errorf("%d goroutines are left:\n\n%s", len(outcome.Stuck), strings.Join(outcome.Stuck, "\n\n"))
	}
}

func TestAnOldDiskAndALaggardLoseNoWrite(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		old, laggard, witness := c.Storage[0], c.Storage[1], c.Storage[2]
		image := old.Image()
		laggard.PowerOff()
		c.MustServe(failoverTime)
		witness.PowerOff()
		old.PutBack(image)
		old.Start()
		laggard.Start()
		time.Sleep(30 * time.Second)
		c.Clients.Read()
	})
}

// The founder's store still has the meta group's first state, in which it voted alone. Only its log has the other voters.
func TestAFounderThatReplaysItsFirstMomentsDoesNotStayALoneVoter(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		founder := c.replayFounder()
		time.Sleep(15 * time.Second)
		founder.Kill()
	})
}

func TestAFounderThatIsKilledJustAfterItsReplayDoesNotStayALoneVoter(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		founder := c.replayFounder()
		for before := c.Logged("started"); c.Logged("started") == before; {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		founder.Kill()
		c.Mend()
		c.MustServe(2 * outageTime)
	})
}

// replayFounder starts the founder, cut off, on an image of its first moments, while another node is down.
func (c *Cluster) replayFounder() *Machine {
	founder := c.Storage[slices.IndexFunc(c.Storage, func(m *Machine) bool { return c.ID(m) == 1 })]
	image := founder.Image()
	Without(c.Storage, founder)[0].PowerOff()
	time.Sleep(20 * time.Second)
	c.Isolate(founder)
	founder.PutBack(image)
	founder.Start()
	return founder
}
