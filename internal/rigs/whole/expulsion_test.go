package whole

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// expel cuts the power of two of a new counter's holders in turn, and returns all three as soon as the second has been expelled.
func (c *Cluster) expel() []*Machine {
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
	return holders
}

// The power fails before the survivor has a new partner, or in one of the syncs by which it gets one.
func TestAPowerCutJustAfterAnExpulsionNeedsNoOperator(t *testing.T) {
	needLongStories(t)
	for _, syncs := range []int{0, 3, 8} {
		t.Run(fmt.Sprint("after ", syncs, " syncs"), func(t *testing.T) {
			Run(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) {
				if survivor := c.expel()[2]; syncs > 0 {
					survivor.PowerOffInSync(syncs, time.Second)
				}
				c.cutPowerAndStart(c.Machines()...)
				time.Sleep(outageTime)
				if unavailable := c.Status().Unavailable; unavailable > 0 {
					c.Fatalf("%d ranges wait, though every node has returned", unavailable)
				}
			})
		})
	}
}

// The survivor's image and its expelled partner are all the voters that either knows of.
func TestASurvivorThatHasForgottenItsNewPartnerDoesNotReturnToItsOldOne(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) {
		holders := c.expel()
		expelled, survivor := holders[1], holders[2]
		image := survivor.Image()
		time.Sleep(10 * time.Second)
		if _, err := commitOnce([]*Machine{survivor}, "one", addOne("counter")); err != nil {
			c.Fatalf("count: %v", err)
		}
		survivor.PutBack(image)
		c.Mend()
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			for _, m := range []*Machine{expelled, survivor} {
				var read struct{ Row struct{ N int } }
				if m.Call(http.MethodGet, "/v1/tables/counter/row?id=1", "", &read) == nil && read.Row.N != 1 {
					c.Fatalf("the count is %d, after 1 was acknowledged", read.Row.N)
				}
			}
		}
		c.mustCountOne()
	})
}

// The image is from before the range was split off, so its node has no replica to list as unconfirmed.
func TestNoPartnerIsExpelledForAnOldDiskThatLacksTheRange(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 6, DeadAfter: neverDead}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		holders := c.holdersOf("counter")
		old, partner, demoted := holders[0], holders[1], holders[2]
		demoted.PowerOff()
		time.Sleep(outageTime)
		image := old.Image()
		c.Must(func(m *Machine) error {
			return m.Call(http.MethodPost, "/v1/tables/counter/split", `{"keys":[{"id":1}]}`, nil)
		})
		if _, err := commitOnce([]*Machine{partner}, "one", addOne("counter")); err != nil {
			c.Fatalf("count: %v", err)
		}
		time.Sleep(5 * time.Second)
		partner.PowerOff()
		old.PutBack(image)
		old.Start()
		demoted.Start()
		time.Sleep(outageTime)
		c.Mend()
		c.MustServe(2 * outageTime)
		c.mustCountOne()
	})
}

// giveUpWhileCutOff leaves the meta group a pair, and gives its second member up at the third node, which nobody hears.
func (c *Cluster) giveUpWhileCutOff(beforehand func(partner *Machine)) (partner *Machine) {
	partner, demoted := c.Storage[1], c.Storage[2]
	path := fmt.Sprintf("/v1/nodes/%d/give-up", c.ID(partner))
	c.Isolate(demoted)
	time.Sleep(outageTime)
	beforehand(partner)
	time.Sleep(5 * time.Second)
	if err := demoted.callWithSecret(http.MethodPost, path, "", nil); err != nil {
		c.Fatalf("the give-up got %v", err)
	}
	c.Heal()
	return partner
}

func TestAGiveUpThatACutOffNodeHasAcceptedTakesEffect(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		partner := c.giveUpWhileCutOff((*Machine).PowerOff)
		c.MustServe(outageTime)
		c.Retire(partner)
		c.Add(partner.Role).Start()
	})
}

// The operator has named the wrong one of the pair, which a node that is cut off cannot tell.
func TestACutOffNodePassesOnNoGiveUpOfANodeThatRuns(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.giveUpWhileCutOff(func(*Machine) { c.Storage[0].PowerOff() })
		time.Sleep(outageTime)
		if told := c.Logged("an operator has given up a node"); told != 1 {
			c.Fatalf("%d nodes have taken the word", told)
		}
		c.Storage[2].Kill() // and its word with it
		c.Mend()
	})
}

// Nodes that wait at new addresses are not connected as members, and the one that must name the lineage has missed the word.
func TestAGiveUpReachesAMovedNodeThatIsFoundLater(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		byID := map[uint32]*Machine{}
		for _, m := range c.Storage {
			byID[c.ID(m)] = m
		}
		late, told, dead := byID[1], byID[2], byID[3]
		time.Sleep(5 * time.Second) // for the members to be saved
		for _, m := range c.Storage {
			m.PowerOff()
			m.TakeName("new-" + m.Name())
		}
		c.Retire(dead)
		told.Start()
		time.Sleep(5 * time.Second)
		c.GiveUp(3)
		late.Start()
		if !Await(outageTime, func() bool { return c.Logged("the cluster has moved") == 2 }) {
			c.Fatalf("%d nodes have taken the word, and the cluster has not moved", c.Logged("an operator has given up a node"))
		}
		time.Sleep(5 * time.Second)
		c.Vouch()
		c.MustServe(outageTime)
		c.Add(dead.Role).Start()
	})
}
