package whole

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (c *Cluster) zone(number int) []*Machine {
	return slices.DeleteFunc(slices.Clone(c.Storage), func(m *Machine) bool { return m.Zone != fmt.Sprint("zone-", number) })
}

func TestAClusterOutlastsTheDisksOfOneZoneThatAreLostWhileAnotherIsDown(t *testing.T) {
	for _, nodes := range []int{5, 6} {
		for i, zones := range [][2]int{{0, 1}, {0, 2}, {1, 0}, {1, 2}, {2, 0}, {2, 1}} {
			t.Run(fmt.Sprint(nodes, " nodes, zones ", zones), func(t *testing.T) {
				if i > 0 {
					needLongStories(t)
				}
				eachSeed(t, Options{Storage: nodes, Zones: 3}, func(c *Cluster) {
					away, lost := c.zone(zones[0]), c.zone(zones[1])
					var ids []uint32
					for _, m := range lost {
						ids = append(ids, c.ID(m))
					}
					for _, m := range away {
						m.PowerOff()
					}
					time.Sleep(outageTime)
					c.MustServe(failoverTime)
					for _, m := range lost {
						c.Retire(m)
					}
					c.goOnByAVouch(away)
					for _, id := range ids {
						c.giveUpNode(id)
					}
					c.MustServe(HealTime)
					c.Add(meta.StorageNode).Zone = lost[0].Zone
				})
			})
		}
	}
}

func TestTheMetaGroupOutlastsAnyNodeBesideALostZone(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 6, Zones: 3}, func(c *Cluster) {
		for _, m := range c.zone(c.Rand.IntN(3)) {
			m.PowerOff()
		}
		time.Sleep(outageTime)
		c.Oracle().PowerOff()
		c.MustServe(HealTime)
	})
}

// The reboot takes the meta group down to a pair.
func TestTheMetaGroupGrowsBackAfterARebootBesideALostZone(t *testing.T) {
	needLongStories(t)
	for name, then := range map[string]func(c *Cluster){
		"a node crashes": func(c *Cluster) { c.Oracle().PowerOff() },
		"a zone's disks are lost": func(c *Cluster) {
			lost := c.zone(1)
			ids := []uint32{c.ID(lost[0]), c.ID(lost[1])}
			c.Retire(lost[0])
			c.Retire(lost[1])
			c.goOnByAVouch(c.zone(2))
			c.giveUpNode(ids[0])
			c.giveUpNode(ids[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, Options{Storage: 6, Zones: 3}, func(c *Cluster) {
				for _, m := range c.zone(2) {
					m.PowerOff()
				}
				time.Sleep(outageTime)
				cutPower(25*time.Second, c.zone(0)[c.Rand.IntN(2)])
				time.Sleep(outageTime)
				then(c)
				c.MustServe(HealTime)
			})
		})
	}
}
