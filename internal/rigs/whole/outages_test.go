package whole

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

func TestANodeThatWasAwayForTenMinutesIsSentNoRange(t *testing.T) {
	Run(t, Options{Storage: 3, DeadAfter: 15 * time.Minute}, func(c *Cluster) {
		c.Clients.Rest(true) // so that no table is created, whose range it would lack
		time.Sleep(10 * time.Second)
		away := c.Pick(c.Storage)
		away.PowerOff()
		installed := c.Logged("installed a replica")
		c.CutLogs(failoverTime)
		time.Sleep(30 * time.Second)
		for _, survivor := range Without(c.Storage, away) {
			survivor.PowerOff()
			survivor.Start()
			c.MustServe(failoverTime)
		}
		time.Sleep(9*time.Minute + 30*time.Second)
		away.Start()
		c.AwaitWhole()
		if sent := c.Logged("installed a replica") - installed; sent > 0 {
			c.Fatalf("it was sent %d ranges", sent)
		}
		c.Clients.Rest(false)
	})
}

func TestALostZoneHoldsNoKeyUpForLongAndIsNotRebuilt(t *testing.T) {
	for name, lose := range map[string]func(*Cluster, []*Machine){
		"cut off": func(c *Cluster, zone []*Machine) { c.Isolate(zone...) },
		"without power": func(_ *Cluster, zone []*Machine) {
			for _, m := range zone {
				m.PowerOff()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 6, Export: 3, Zones: 3, DeadAfter: 10 * time.Second}, func(c *Cluster) {
				var everywhere []string
				for _, table := range []string{"a", "b", "c", "d", "e", "f"} {
					c.addCounter(table)
					everywhere = append(everywhere, addOne(table))
				}
				c.AwaitWhole()
				oracle := c.Oracle()
				zone := slices.DeleteFunc(c.Machines(), func(m *Machine) bool { return m.Zone != oracle.Zone })
				rest, began := Without(c.Storage, zone...), time.Now()
				lose(c, zone)
				if _, err := commitOnce(rest, "all", everywhere...); err != nil || time.Since(began) > 5*time.Second {
					c.Fatalf("a write to every table took %v, and got %v", time.Since(began), err)
				}
				time.Sleep(2 * c.DeadAfter)
				for _, table := range c.lastingTables()[:2] {
					for _, r := range c.rangesOf(table) {
						if held := Without(c.machinesOf(r), zone...); len(held) != 2 || held[0].Zone == held[1].Zone {
							c.Fatalf("outside the lost zone, a range is on %v", held)
						}
					}
				}
			})
		})
	}
}

// The only node that can take the leaver's replicas hears nothing from one of the others, or they hear nothing from it.
func TestAOneWayCutDoesNotStopADrain(t *testing.T) {
	for name, ends := range map[string][2]int{"to the taker": {0, 1}, "from the taker": {1, 0}, "from the leaver": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 4}, func(c *Cluster) {
				leaver := c.Storage[3]
				id := c.ID(leaver)
				c.CutOneWay(c.Storage[ends[0]], c.Storage[ends[1]])
				c.Remove(id)
				c.awaitDrain(id)
				c.Retire(leaver)
			})
		})
	}
}

func (c *Cluster) awaitDrain(id uint32) {
	if !Await(HealTime, func() bool {
		return !slices.ContainsFunc(c.Status().Nodes, func(n client.Node) bool { return n.ID == id })
	}) {
		c.Fatalf("the drain has not ended: %+v", c.Status())
	}
}
