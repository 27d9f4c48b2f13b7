package whole

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestAPairThatWasGivenUpStopsForGoodOnceASurvivorRuns(t *testing.T) {
	needLongStories(t)
	for _, replaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced: ", replaced), func(t *testing.T) {
			Run(t, Options{Storage: 3}, func(c *Cluster) {
				c.restWithCounter()
				defer c.Clients.Recovering()()
				last, lost := c.Storage[0], slices.Clone(c.Storage[1:])
				ids := c.idsOf(lost)
				last.PowerOff()
				time.Sleep(30 * time.Second)
				for _, m := range lost {
					m.PowerOff()
					m.Harmed = true
					c.unlist(m)
				}
				last.Start()
				time.Sleep(10 * time.Second)
				c.recoverMeta(ids...)
				c.recoverTables(func() {})
				if replaced {
					c.Add(last.Role).Start()
					c.Add(last.Role).Start()
					c.check(c.WholeWithin(3 * time.Minute))
				}
				time.Sleep(10 * time.Second)
				serves := func(m *Machine) bool { return m.Call(http.MethodGet, counterRow, "", nil) == nil }
				for _, m := range c.Storage {
					m.PowerOff()
				}
				cutPower(0, lost...)
				if !Await(HealTime, func() bool { return serves(lost[0]) }) {
					c.Fatalf("the pair does not serve, though nothing tells it from one that lost power")
				}
				time.Sleep(5 * time.Second)
				for _, next := range []func(){last.Start, last.PowerOff, func() { cutPower(0, lost...) }} {
					next()
					time.Sleep(6 * time.Second)
					if slices.ContainsFunc(lost, serves) {
						c.Fatalf("a node serves, though it was given up and a survivor has run since")
					}
				}
				for _, m := range lost {
					m.PowerOff()
				}
				c.Mend()
				if !replaced {
					c.Add(last.Role).Start()
					c.Add(last.Role).Start()
				}
				c.AwaitWhole()
			})
		})
	}
}
